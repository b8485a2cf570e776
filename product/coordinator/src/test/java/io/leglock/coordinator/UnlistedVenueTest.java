package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node can apply a shard's log before it has the config that added a venue. */
class UnlistedVenueTest {
  @Test
  void leadsAlthoughTheLogHasABoundForAnUnlistedVenue() {
    ScriptedShard script = new ScriptedShard();
    Command startTerm =
        new Command.StartTerm(
            Collections.nCopies(ScriptedShard.VENUE_COUNT + 1, ShardProgress.NONE));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(0, 1, List.of(startTerm))).toByteArray());
    script.electLeader().commitLog();
    assertThat(script.lastLogonByVenue).containsOnlyKeys(0, 1, 2);
  }
}
