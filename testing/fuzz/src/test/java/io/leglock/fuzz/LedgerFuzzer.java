package io.leglock.fuzz;

import io.leglock.participant.ledger.LedgerReader;
import io.leglock.protocol.codec.Decoder;

/** Fuzzes the records of a venue ledger. */
public final class LedgerFuzzer {
  public static void fuzzerTestOneInput(byte[] input) {
    FuzzOracles.allowMalformedData(
        () -> new LedgerReader(event -> {}).readRecord(new Decoder(input)));
  }
}
