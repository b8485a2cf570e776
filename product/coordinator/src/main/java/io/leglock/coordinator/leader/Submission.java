package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.SubmitView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A new group that waits in a queue, for a rate permit or for credit. */
final class Submission {
  /** The first request, as a copy. */
  final SubmitView submit;

  final GroupId id;
  final long startDeadlineNs;
  final long receivedNs;
  final List<Requester> requesters = new ArrayList<>(1);

  /** For each requester, the first request of its call, with which its retries are refused. */
  private final List<SubmitView> firstSubmits = new ArrayList<>(1);

  Submission(Requester requester, SubmitView request, long nowNs) {
    submit = request.copy();
    id = submit.getGroup().id().toId();
    startDeadlineNs = submit.getStartDeadlineNs();
    receivedNs = nowNs;
    requesters.add(requester);
    firstSubmits.add(submit);
  }

  void addRequester(Requester requester, SubmitView request) {
    requesters.add(requester);
    for (SubmitView earlier : firstSubmits) {
      if (earlier.hasSameSubmitter(request)) {
        firstSubmits.add(earlier);
        return;
      }
    }
    firstSubmits.add(request.copy());
  }

  /** Passes each requester with the first request of its call. */
  void forEachRequest(BiConsumer<Requester, SubmitView> consumer) {
    for (int index = 0; index < requesters.size(); index++) {
      consumer.accept(requesters.get(index), firstSubmits.get(index));
    }
  }
}
