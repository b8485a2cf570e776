package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** A new group until its BEGIN is proposed or it is refused. Only one that waits is retained. */
final class Submission {
  final Group group;
  final Submitter submitter;
  final long startDeadlineNs;
  final long receivedNs;
  final List<Requester> requesters = new ArrayList<>(1);

  /** Whether an attempt of the first call was unanswered when this submission arrived. */
  final boolean needsOutcome;

  /** For each requester, the first request of its call, with which its retries are refused. */
  private final List<Submit> firstSubmits = new ArrayList<>(1);

  /** Orders the submissions that wait to start. */
  long arrivalIndex;

  Submission(Requester requester, Submit submit, long nowNs) {
    group = submit.group();
    submitter = submit.submitter();
    startDeadlineNs = submit.startDeadlineNs();
    receivedNs = nowNs;
    needsOutcome = submit.needsOutcome();
    addRequester(requester, submit);
  }

  void addRequester(Requester requester, Submit submit) {
    requesters.add(requester);
    for (Submit earlier : firstSubmits) {
      if (earlier.submitter().equals(submit.submitter())) {
        firstSubmits.add(earlier);
        return;
      }
    }
    firstSubmits.add(submit);
  }

  /** Passes each requester with the first request of its call. */
  void forEachRequest(BiConsumer<Requester, Submit> consumer) {
    for (int index = 0; index < requesters.size(); index++) {
      consumer.accept(requesters.get(index), firstSubmits.get(index));
    }
  }
}
