package io.leglock.protocol.message.session;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The groups below a watermark that a venue must not forget. Both lists are sorted.
 *
 * @param unsettledSequences groups that the venue has executed or witnesses, and about which a peer
 *     may still ask
 * @param pendingSequences groups that have no outcome yet. The venue treats them as if they were
 *     above the watermark.
 */
public record WatermarkExceptions(List<Long> unsettledSequences, List<Long> pendingSequences)
    implements Encodable {
  public static final WatermarkExceptions NONE = new WatermarkExceptions(List.of(), List.of());

  public WatermarkExceptions {
    unsettledSequences = sortSequences(unsettledSequences);
    pendingSequences = sortSequences(pendingSequences);
  }

  /** Both lists of almost every logon are empty. */
  private static List<Long> sortSequences(List<Long> sequences) {
    return sequences.isEmpty() ? List.of() : sequences.stream().sorted().toList();
  }

  public static WatermarkExceptions ofUnsettled(List<Long> unsettledSequences) {
    return new WatermarkExceptions(unsettledSequences, List.of());
  }

  public boolean isUnsettled(long sequence) {
    return Collections.binarySearch(unsettledSequences, sequence) >= 0;
  }

  public boolean isPending(long sequence) {
    return Collections.binarySearch(pendingSequences, sequence) >= 0;
  }

  public boolean containsSequence(long sequence) {
    return isUnsettled(sequence) || isPending(sequence);
  }

  /** Returns the sequence number below which each of the venue's groups has an outcome. */
  public long computeLowWatermark(long watermark) {
    return pendingSequences.isEmpty() ? watermark : Math.min(watermark, pendingSequences.get(0));
  }

  @Override
  public void encode(Encoder out) {
    writeDeltas(out, unsettledSequences);
    writeDeltas(out, pendingSequences);
  }

  public static WatermarkExceptions decode(Decoder in) {
    return new WatermarkExceptions(readDeltas(in), readDeltas(in));
  }

  /** Every logon repeats the lists, and the groups of one outage take about a byte each. */
  private static void writeDeltas(Encoder out, List<Long> sequences) {
    out.writeInt(sequences.size());
    long previousSequence = 0;
    for (long sequence : sequences) {
      out.writeLong(sequence - previousSequence);
      previousSequence = sequence;
    }
  }

  private static List<Long> readDeltas(Decoder in) {
    List<Long> sequences = new ArrayList<>();
    long sequence = 0;
    for (long delta : in.readList(Decoder::readLong)) {
      if (delta < 0 || sequence + delta < 0) {
        throw new MalformedDataException(
            "watermark exception %d + %d is out of range".formatted(sequence, delta));
      }
      sequence += delta;
      sequences.add(sequence);
    }
    return sequences;
  }
}
