package io.leglock.client;

import static io.leglock.client.ClientFixture.MILLISECOND_NS;
import static io.leglock.client.ClientFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.ClientFixture.Attempt;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Submit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClientSafetyTest {
  private static final int GROUP_COUNT = 40;
  private static final ErrorCode[] CODES = {
    ErrorCode.OVERLOADED, ErrorCode.NO_QUORUM, ErrorCode.UNAUTHENTICATED, ErrorCode.CONFLICT
  };

  @Property(seed = "1", tries = 300)
  void aGroupThatMayHaveStartedIsNeverRefused(@ForAll long seed, @ForAll boolean hasBackoff) {
    Random random = new Random(seed);
    ClientFixture fixture =
        new ClientFixture(
            ClientSettings.of("token").withRetryBackoff(Duration.ofMillis(hasBackoff ? 25 : 0)));
    // Each attempt stays here until it is answered as having started nothing.
    List<Attempt> unsettledAttempts = new ArrayList<>();
    List<Attempt> deliverableAttempts = new ArrayList<>();
    Set<GroupId> finishedIds = new HashSet<>();
    for (int step = 0; step < 2_000 && finishedIds.size() < GROUP_COUNT; step++) {
      if (step < GROUP_COUNT) {
        fixture.submitGroup(createGroup("basket-" + step));
      }
      switch (random.nextInt(30)) {
        case 0 -> fixture.disconnectNode(random.nextInt(3));
        case 1 -> fixture.deliverMessage(random.nextInt(3), new LeaderNotice(0, step));
        default -> {
          if (!deliverableAttempts.isEmpty()) {
            Attempt attempt =
                deliverableAttempts.remove(random.nextInt(deliverableAttempts.size()));
            if (answerRandomly(fixture, attempt, random)) {
              unsettledAttempts.remove(attempt);
            }
          }
        }
      }
      fixture.advanceTime(random.nextInt(20));
      unsettledAttempts.addAll(fixture.attempts);
      deliverableAttempts.addAll(fixture.attempts);
      fixture.attempts.clear();
      for (GroupResult result : fixture.results) {
        assertThat(finishedIds.add(result.id())).as("first result of %s", result.id()).isTrue();
        boolean mayHaveStarted =
            unsettledAttempts.stream()
                .anyMatch(attempt -> ((Submit) attempt.request()).group().id().equals(result.id()));
        boolean startedNothing =
            result.status() == GroupStatus.REFUSED || result.status() == GroupStatus.REJECTED;
        assertThat(startedNothing).as("%s", result).isNotEqualTo(mayHaveStarted);
      }
      fixture.results.clear();
    }
    assertThat(finishedIds).hasSize(GROUP_COUNT);
    assertThat(fixture.client.getOpenRequestCount()).isZero();
  }

  @Property(seed = "1", tries = 200)
  void aConvertedDeadlineIsNeverLate(@ForAll long seed) {
    Random random = new Random(seed);
    double nodeRate = 1 + (random.nextInt(1_981) - 990) / 1e6;
    NodeClock clock = new NodeClock();
    long nowNs = 1_000 * MILLISECOND_NS;
    for (int index = 0; index < 50; index++) {
      long sentNs = nowNs + random.nextInt(4_000) * MILLISECOND_NS;
      long readNs = sentNs + random.nextInt(300) * MILLISECOND_NS;
      nowNs = readNs + 1_000 + random.nextInt(300) * MILLISECOND_NS;
      clock.addSample(sentNs, (long) (readNs * nodeRate), nowNs);
      long deadlineNs = nowNs + random.nextInt(5_000) * MILLISECOND_NS;
      assertThat(clock.toNodeDeadlineNs(deadlineNs))
          .isLessThanOrEqualTo((long) (deadlineNs * nodeRate));
    }
  }

  @Test
  void aDelayedWelcomeDoesNotShortenDeadlines() {
    NodeClock clock = new NodeClock();
    clock.addSample(0, 0, 0);
    clock.addSample(1_000 * MILLISECOND_NS, 1_000 * MILLISECOND_NS, 3_000 * MILLISECOND_NS);
    assertThat(clock.toNodeDeadlineNs(4_000 * MILLISECOND_NS)).isEqualTo(3_996 * MILLISECOND_NS);
  }

  /** Returns whether the answer says that {@code attempt} started nothing. */
  private static boolean answerRandomly(ClientFixture fixture, Attempt attempt, Random random) {
    int choice = random.nextInt(8);
    switch (choice) {
      case 0 -> fixture.commitAttempt(attempt);
      case 1 -> fixture.rejectAttempt(attempt, ErrorCode.UNKNOWN);
      case 2 -> {} // The answer is lost.
      case 3, 4 -> fixture.redirectAttempt(attempt, random.nextInt(4) - 1);
      default -> fixture.rejectAttempt(attempt, CODES[random.nextInt(CODES.length)]);
    }
    return choice > 2;
  }
}
