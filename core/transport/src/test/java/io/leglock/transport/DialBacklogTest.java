package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DialBacklogTest {
  @Test
  void isBusyOnlyWhileManyOpenDialsMakeProgress() {
    DialBacklog backlog = new DialBacklog();
    for (int count = 0; count < DialBacklog.MIN_OPEN_COUNT; count++) {
      backlog.addDial();
    }
    backlog.recordProgress(1);

    assertThat(backlog.isBusy(1)).isTrue();
    assertThat(backlog.isBusy(1 + DialBacklog.MAX_PROGRESS_GAP_NS)).isFalse();
    backlog.removeDial();
    assertThat(backlog.isBusy(1)).isFalse();
  }
}
