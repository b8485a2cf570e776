package io.leglock.coordinator.leader;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.VoteView;

/**
 * Collects the yes votes and the executions that arrive together. They name groups in no order, so
 * each would wait for its row, whereas the loads for a whole batch overlap.
 */
final class AnswerBatch {
  /** Handles an answer, which is valid during the call. */
  interface Handler {
    void onAnswer(int venue, GroupMessage answer);
  }

  private static final int CAPACITY = 48;
  private static final int MAX_FILL_COUNT = 64;
  private static final int NOT_A_VOTE = -1;

  private final int shard;
  private final LeaderGroups groups;
  private final Handler handler;
  private final int[] venues = new int[CAPACITY];
  private final long[] sequences = new long[CAPACITY];
  private final long[] epochs = new long[CAPACITY];
  private final int[] fillCounts = new int[CAPACITY];
  private final long[] lockStartsNs = new long[CAPACITY];
  private final int[] grantedTtlsMs = new int[CAPACITY];
  private final Encoder fills = new Encoder();
  private final VoteView vote = new VoteView();
  private final ResolvedView execution = new ResolvedView();
  private int answerCount;

  AnswerBatch(int shard, LeaderGroups groups, Handler handler) {
    this.shard = shard;
    this.groups = groups;
    this.handler = handler;
  }

  /**
   * Returns false if the caller must call {@link #handleAnswers}, and then handle {@code answer}.
   */
  boolean tryAddAnswer(int venue, GroupMessage answer) {
    if (answer instanceof VoteView yes && yes.isYes() && yes.getFillCount() <= MAX_FILL_COUNT) {
      sequences[answerCount] = yes.sequence();
      fillCounts[answerCount] = yes.getFillCount();
      lockStartsNs[answerCount] = yes.getLockStartNs();
      grantedTtlsMs[answerCount] = yes.getGrantedTtlMs();
      fills.writeRaw(
          yes.getFillBuffer(), yes.getFillsOffset(), yes.getFillCount() * FillLayout.BYTES);
    } else if (answer instanceof ResolvedView resolved && resolved.getVerdict() == Verdict.COMMIT) {
      sequences[answerCount] = resolved.sequence();
      fillCounts[answerCount] = NOT_A_VOTE;
      epochs[answerCount] = resolved.getEpoch();
    } else {
      return false;
    }
    venues[answerCount] = venue;
    if (++answerCount == CAPACITY) {
      handleAnswers();
    }
    return true;
  }

  /** Passes the collected answers to the handler, in the order of their arrival. */
  void handleAnswers() {
    groups.prefetchGroups(sequences, answerCount);
    int fillsOffset = 0;
    for (int index = 0; index < answerCount; index++) {
      if (fillCounts[index] == NOT_A_VOTE) {
        handler.onAnswer(
            venues[index], execution.set(shard, sequences[index], Verdict.COMMIT, epochs[index]));
      } else {
        vote.set(shard, sequences[index], null, /* inputDelayMs= */ 0)
            .setLock(lockStartsNs[index], grantedTtlsMs[index])
            .setFills(fills.getBuffer(), fillsOffset, fillCounts[index]);
        fillsOffset += fillCounts[index] * FillLayout.BYTES;
        handler.onAnswer(venues[index], vote);
      }
    }
    answerCount = 0;
    fills.clear();
  }
}
