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
 * @param maxScannedCount the most groups of the archive, of any venue, that the page may cover
 */
public record ReplayRequest(
    int shard,
    long incarnation,
    long watermark,
    long position,
    HistoryMark ledgerMark,
    List<Long> pendingSequences,
    int maxScannedCount)
    implements ShardMessage {
  public static final long FIRST_PAGE = -1;

  /** A shard scans no more for one page, whatever the request allows. */
  public static final int MAX_SCANNED_COUNT = 16_384;

  /** For a venue whose ledger needs no check. */
  public ReplayRequest(int shard, long incarnation, long watermark, long position) {
    this(shard, incarnation, watermark, position, HistoryMark.NONE, List.of(), MAX_SCANNED_COUNT);
  }

  /** Returns the request for the next page, which may be half as large again. */
  public ReplayRequest advanceTo(long newPosition) {
    int newCount = Math.min(maxScannedCount + maxScannedCount / 2 + 1, MAX_SCANNED_COUNT);
    return new ReplayRequest(
        shard, incarnation, watermark, newPosition, ledgerMark, pendingSequences, newCount);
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
        .writeLongList(pendingSequences)
        .writeInt(maxScannedCount);
  }

  public static ReplayRequest decode(Decoder in) {
    return new ReplayRequest(
        in.readInt(),
        in.readLong(),
        in.readLong(),
        in.readLong(),
        HistoryMark.decode(in),
        in.readList(Decoder::readLong),
        in.readInt());
  }
}
