package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AbortThrottleTest {
  private static final int ACCOUNT = 1;
  private static final int OTHER_ACCOUNT = 2;

  private final AbortThrottle throttle = new AbortThrottle();
  private boolean hasOtherAccount = true;
  private long nowNs;

  @Test
  void limitsAnAccountWhoseGroupsMostlyAbortUntilTheyCommitAgain() {
    countAdmittedGroups(AbortCode.NO_LIQUIDITY, 8);
    assertThat(countAdmittedGroups(AbortCode.NO_LIQUIDITY, 8)).isEqualTo(100);
    assertThat(countAdmittedGroups(AbortCode.NO_LIQUIDITY, 0)).isBetween(800, 999);
    assertThat(countAdmittedGroups(AbortCode.NO_LIQUIDITY, 0)).isEqualTo(1_000);
  }

  @Test
  void admitsAnAccountWhoseGroupsMostlyCommit() {
    assertThat(countAdmittedGroups(AbortCode.NO_LIQUIDITY, 4)).isEqualTo(1_000);
  }

  @Test
  void admitsASoleAccount() {
    hasOtherAccount = false;
    assertThat(countAdmittedGroups(AbortCode.NO_LIQUIDITY, 10)).isEqualTo(1_000);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NO_LIQUIDITY")
  void ignoresOtherAbortCodes(AbortCode code) {
    assertThat(countAdmittedGroups(code, 10)).isEqualTo(1_000);
  }

  /** Offers 1,000 groups in one second. Of every ten admitted, {@code abortsPerTen} abort. */
  private int countAdmittedGroups(AbortCode code, int abortsPerTen) {
    int admittedCount = 0;
    for (int index = 0; index < 1_000; index++) {
      nowNs += 1_000_000;
      if (hasOtherAccount) {
        assertThat(throttle.isThrottled(OTHER_ACCOUNT, nowNs)).isFalse();
        throttle.onAdmitted(OTHER_ACCOUNT, nowNs);
      }
      if (!throttle.isThrottled(ACCOUNT, nowNs)) {
        throttle.onAdmitted(ACCOUNT, nowNs);
        boolean isAborted = admittedCount++ % 10 < abortsPerTen;
        throttle.onOutcome(ACCOUNT, isAborted ? AbortReason.of(code) : null, nowNs);
      }
    }
    return admittedCount;
  }
}
