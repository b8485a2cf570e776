package io.leglock.checker.rule;

import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import java.util.List;

/**
 * P2 for streams: a client gets each outcome of the account that it follows exactly once, and no
 * other. The other rules compare a stream event with the replies and ledgers, as any answer.
 */
final class StreamRules {
  private StreamRules() {}

  static void checkGroup(GroupRecords group, List<OrderLeg> legs, Findings findings) {
    for (Request request : group.requests()) {
      if (request.isStreamEvent()) {
        checkEvent(group, legs, request, findings);
      } else if (request.followedAccount() == group.key().account()
          && countEvents(group, request.client()) == 0
          && group.findFirstObservedMicros() != Fault.NEVER) {
        findings.add(
            Rule.STREAM_MISSED,
            "the group began, but the stream of client %d lacks its outcome"
                .formatted(request.client()));
      }
    }
  }

  private static void checkEvent(
      GroupRecords group, List<OrderLeg> legs, Request event, Findings findings) {
    int eventCount = countEvents(group, event.client());
    if (eventCount > 1) {
      findings.add(
          Rule.STREAM_DUPLICATE,
          "the stream of client %d has the outcome %d times".formatted(event.client(), eventCount));
    }
    if (event.followedAccount() != group.key().account()) {
      findings.add(
          Rule.STREAM_WRONG_ACCOUNT,
          "the outcome reached client %d, which follows %s"
              .formatted(event.client(), Names.formatAccount(event.followedAccount())));
    }
    if (!legs.isEmpty() && !event.legs().equals(legs)) {
      findings.add(
          Rule.STREAM_WRONG_LEGS,
          "the stream of client %d has the legs %s: expected %s"
              .formatted(event.client(), event.legs(), legs));
    }
  }

  private static int countEvents(GroupRecords group, int client) {
    int eventCount = 0;
    for (Request request : group.requests()) {
      eventCount += request.isStreamEvent() && request.client() == client ? 1 : 0;
    }
    return eventCount;
  }
}
