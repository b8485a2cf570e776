package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.metrics.Metrics;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import quickfix.field.ListID;
import quickfix.fix44.ListStatusRequest;

class StatusOrderTest extends FixGatewayFixture {
  @Test
  void pendingStatusThatTheOutcomeOvertakesReportsTheOutcome() throws Exception {
    Grant grant = settings.accessPolicy().getPolicy().findGrant("secret");
    ListService lists =
        new ListService(grant, "token", () -> true, settings, client, new Metrics());
    ListStatusRequest request = new ListStatusRequest(new ListID("hold"));
    BlockingQueue<Runnable> replyTasks = new LinkedBlockingQueue<>();
    List<Leg> legs = List.of(new Leg(0, 1, Side.BUY, 1, 1), new Leg(1, 1, Side.SELL, 1, 1));
    var submission = client.submit(new Group(new GroupId(7, "hold"), legs), Duration.ofSeconds(30));
    coordinator.submissions.acquire();

    var earlierReplies = lists.readStatus(request, replyTasks::add);
    Runnable pendingTask = replyTasks.take();
    coordinator.finishHeldGroups();
    submission.join();
    var laterReplies = lists.readStatus(request, replyTasks::add);
    replyTasks.take().run();
    pendingTask.run();

    for (var replies : List.of(laterReplies, earlierReplies)) {
      assertThat(replies.join().get(0).encodeBytes("A", "B", 1, ""))
          .asString(StandardCharsets.ISO_8859_1)
          .contains("444=COMMITTED");
    }
  }
}
