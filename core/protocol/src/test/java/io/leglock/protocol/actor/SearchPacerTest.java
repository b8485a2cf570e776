package io.leglock.protocol.actor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SearchPacerTest {
  @Test
  void addsOneNodeForEachIntervalBeyondTheUnpacedCount() {
    SearchPacer pacer = new SearchPacer();
    assertThat(countAllowedNodes(pacer, 0)).isEqualTo(SearchPacer.UNPACED_NODE_COUNT);
    assertThat(countAllowedNodes(pacer, SearchPacer.INTERVAL_NS - 1))
        .isEqualTo(SearchPacer.UNPACED_NODE_COUNT);
    assertThat(countAllowedNodes(pacer, 10 * SearchPacer.INTERVAL_NS))
        .isEqualTo(SearchPacer.UNPACED_NODE_COUNT + 1);
  }

  private static long countAllowedNodes(SearchPacer pacer, long nowNs) {
    return IntStream.range(0, 180).filter(node -> pacer.tryAddNode(node, nowNs)).count();
  }
}
