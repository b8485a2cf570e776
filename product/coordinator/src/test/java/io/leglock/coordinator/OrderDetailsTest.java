package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

/** A sale at the lowest price in a group with a net limit, for an account with a price collar. */
class OrderDetailsTest {
  private static final Group GROUP =
      new Group(
          new GroupId(1, "a"),
          List.of(new Leg(0, 1, Side.BUY, 10, 10_025), new Leg(1, 2, Side.SELL, 20, 1)),
          BigDecimal.valueOf(1_000_000));
  private static final OrderDetails SECOND_LEG_UNPRICED =
      new OrderDetails(List.of("buy-17", "sell-18"), 0b10, "tag");

  private final ScriptedShard script =
      new ScriptedShard(
              new AccountLimits(
                  new AccountRange(1, 1),
                  null,
                  Map.of(),
                  BigDecimal.valueOf(2),
                  AccountLimits.UNLIMITED.maxGroupsPerSecond()))
          .electLeader();

  @Test
  void collarRefusesAnExplicitLimitAtTheWidestPrice() {
    script.submitGroup(GROUP);

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void detailsOfAnUnpricedLegAreInThePendingStatusAndInTheArchivedOutcome() {
    script.shard.submitGroup(
        script.createRequester(),
        SubmitView.of(
            new Submit(
                1,
                GROUP,
                script.lane.nowNs + 1_000_000_000,
                false,
                new Submitter("desk", 7, SECOND_LEG_UNPRICED))));
    script.commitLog();
    assertThat(readStatus().pendingDetails()).isEqualTo(SECOND_LEG_UNPRICED);

    script.electLeader().commitLog();
    assertThat(readStatus().outcome().provenance().submitter().details())
        .isEqualTo(SECOND_LEG_UNPRICED);
  }

  private StatusReply readStatus() {
    script.discardMessages();
    script.shard.readStatus(script.createRequester(), GROUP.id());
    return assertThat(script.takeConfirmedReplies())
        .singleElement()
        .asInstanceOf(InstanceOfAssertFactories.type(StatusReply.class))
        .actual();
  }
}
