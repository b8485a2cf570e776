package io.leglock.participant.lock;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Verdict;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class VerdictWordFixtureTest {
  @Test
  void packsTheVerdictsOfALedgerCheckpoint() throws IOException {
    FinishedGroups groups = new FinishedGroups();
    groups.addVerdict(257, Verdict.COMMIT);
    groups.addVerdict(300, Verdict.ABORT);
    Encoder out = new Encoder();
    groups.forEachWord((firstSequence, word) -> out.writeLong(firstSequence).writeFixedLong(word));

    Fixtures.assertBytes("ledger-verdict-words", out.toByteArray());
  }
}
