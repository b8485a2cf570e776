package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.replica.RatePermitRequest;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MovingRateCounterTest {
  @Test
  void asksTheFormerNodesOfTheCountingShardForAPermit() {
    ScriptedShard script =
        new ScriptedShard(
                new AccountLimits(
                    new AccountRange(1, 1), BigDecimal.valueOf(100), Map.of(), null, 2))
            .electLeader();
    script.lane.formerNodes = () -> List.of(1, 2, 3);

    script.submitGroup(ScriptedShard.createGroup(1, "a"));

    for (int node = 1; node <= 3; node++) {
      assertThat(script.takeMessages(Address.ofCoordinator(node, 0)))
          .singleElement()
          .isInstanceOf(RatePermitRequest.class);
    }
  }
}
