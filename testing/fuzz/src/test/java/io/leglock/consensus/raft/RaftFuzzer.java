package io.leglock.consensus.raft;

import io.leglock.consensus.log.StoredShard;
import io.leglock.fuzz.FuzzOracles;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.MemoryLog;
import java.util.List;

/** Fuzzes Raft messages, and recovery from a write-ahead log of arbitrary records. */
public final class RaftFuzzer {
  public static void fuzzerTestOneInput(byte[] input) {
    FuzzOracles.checkRoundTrip(input, PeerMessage::decode);
    FuzzOracles.allowMalformedData(() -> recoverShards(new Decoder(input)));
  }

  private static void recoverShards(Decoder in) {
    List<byte[]> records = in.readList(Decoder::readBytes);
    MemoryLog log = new MemoryLog();
    records.forEach(
        record -> log.append(out -> out.writeInt(0).writeRaw(record, 0, record.length)));
    log.flush();
    log.completeSync();
    StoredShard.readShards(log.crash(), new Metrics());
  }
}
