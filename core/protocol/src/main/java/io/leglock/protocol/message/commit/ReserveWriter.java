package io.leglock.protocol.message.commit;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.IdLayout;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.paxos.Witnesses;

/**
 * A reusable {@link Reserve} that a leader sends. It copies the ID and one venue's legs from the
 * bytes of a whole group, and is valid until those change.
 */
public final class ReserveWriter implements GroupMessage {
  private final int[] venues = new int[Group.MAX_LEG_COUNT];
  private final int[] legMasks = new int[Group.MAX_LEG_COUNT];
  private int venueCount;
  private int shard;
  private long sequence;
  private byte[] buffer = new byte[0];
  private int idOffset;
  private int legsOffset;
  private int legMask;
  private int ttlMs;
  private long earliestArrivalNs;
  private int leaseLeftMs;
  private long clockId;
  private int witness;

  /** Points this writer at the {@link IdLayout} and the {@link LegLayout}s of a valid group. */
  public ReserveWriter setGroup(
      int shard, long sequence, byte[] buffer, int idOffset, int legsOffset, int legCount) {
    this.shard = shard;
    this.sequence = sequence;
    this.buffer = buffer;
    this.idOffset = idOffset;
    this.legsOffset = legsOffset;
    venueCount = 0;
    witness = Witnesses.DEFAULT;
    for (int legIndex = 0; legIndex < legCount; legIndex++) {
      int venue = LegLayout.getVenue(buffer, legsOffset + legIndex * LegLayout.BYTES);
      int participant = findParticipant(venue);
      if (participant == venueCount) {
        venues[venueCount] = venue;
        legMasks[venueCount++] = 0;
      }
      legMasks[participant] |= 1 << legIndex;
    }
    return this;
  }

  /** Selects the legs of {@code venue}. {@link Reserve} describes the other parameters. */
  public ReserveWriter setVenue(
      int venue, int ttlMs, long earliestArrivalNs, int leaseLeftMs, long clockId) {
    int participant = findParticipant(venue);
    if (participant == venueCount) {
      throw new IllegalArgumentException("venue " + venue + " has no leg in sequence " + sequence);
    }
    this.legMask = legMasks[participant];
    this.ttlMs = ttlMs;
    this.earliestArrivalNs = earliestArrivalNs;
    this.leaseLeftMs = leaseLeftMs;
    this.clockId = clockId;
    return this;
  }

  /** Returns {@code venueCount} if {@code venue} is not listed. */
  /** Call it after {@link #setGroup}. */
  public void setWitness(int newWitness) {
    witness = newWitness;
  }

  private int findParticipant(int venue) {
    int participant = 0;
    while (participant < venueCount && venues[participant] != venue) {
      participant++;
    }
    return participant;
  }

  @Override
  public MessageType getType() {
    return MessageType.RESERVE;
  }

  @Override
  public int shard() {
    return shard;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public void encode(Encoder out) {
    ReserveView.writeHeader(
        out,
        shard,
        sequence,
        ttlMs,
        earliestArrivalNs,
        leaseLeftMs,
        clockId,
        legMask,
        venueCount,
        witness);
    out.writeRaw(buffer, idOffset, IdLayout.getByteCount(buffer, idOffset));
    for (int mask = legMask; mask != 0; mask &= mask - 1) {
      int legOffset = legsOffset + Integer.numberOfTrailingZeros(mask) * LegLayout.BYTES;
      int targetOffset = out.claimBytes(LegLayout.BYTES);
      LegLayout.copyLeg(buffer, legOffset, out.getBuffer(), targetOffset);
    }
    for (int participant = 0; participant < venueCount; participant++) {
      ReserveView.writeVenue(out, venues[participant]);
    }
    ReserveView.writeWitness(out, witness);
  }

  @Override
  public Reserve toRecord() {
    return ReserveView.of(this).toRecord();
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
