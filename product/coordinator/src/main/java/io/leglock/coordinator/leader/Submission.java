package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.Submit;
import java.util.ArrayList;
import java.util.List;

/** A new group until its BEGIN is proposed or it is refused. Only one that waits is retained. */
final class Submission {
  final Group group;
  final Submitter submitter;
  final long startDeadlineNs;
  final long receivedNs;
  final List<Requester> requesters = new ArrayList<>(1);
  boolean needsOutcome;

  /** Orders the submissions that wait to start. */
  long arrivalIndex;

  Submission(Requester requester, Submit submit, long nowNs) {
    group = submit.group();
    submitter = submit.submitter();
    startDeadlineNs = submit.startDeadlineNs();
    receivedNs = nowNs;
    addRequester(requester, submit);
  }

  void addRequester(Requester requester, Submit submit) {
    requesters.add(requester);
    // A retry that joins a waiting submission is refused together with its earlier attempts. A
    // client that still has an unanswered attempt then asks again.
    needsOutcome |=
        submit.needsOutcome() && (requesters.size() == 1 || !submit.submitter().equals(submitter));
  }
}
