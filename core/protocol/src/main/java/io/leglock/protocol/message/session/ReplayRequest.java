package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import java.util.List;

/**
 * Venue to shard, after each start: asks for its committed groups at or above {@code watermark}.
 *
 * @param incarnation random for each venue process, and echoed to prove that a page is fresh
 * @param position {@link #FIRST_PAGE}, then the previous page's {@code nextPosition}
 * @param ledgerMark the last watermark of the ledger on which the process started
 * @param pendingSequences the groups that {@code ledgerMark} passed without an outcome, which the
 *     replay also covers
 */
public record ReplayRequest(
    int shard,
    long incarnation,
    long watermark,
    long position,
    HistoryMark ledgerMark,
    List<Long> pendingSequences)
    implements ShardMessage {
  public static final long FIRST_PAGE = -1;

  /** For a venue whose ledger needs no check. */
  public ReplayRequest(int shard, long incarnation, long watermark, long position) {
    this(shard, incarnation, watermark, position, HistoryMark.NONE, List.of());
  }

  @Override
  public MessageType getType() {
    return MessageType.REPLAY_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(shard)
        .writeLong(incarnation)
        .writeLong(watermark)
        .writeLong(position)
        .write(ledgerMark)
        .writeLongList(pendingSequences);
  }

  public static ReplayRequest decode(Decoder in) {
    return new ReplayRequest(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        HistoryMark.decode(in),
        in.readList(Decoder::readLong));
  }
}
