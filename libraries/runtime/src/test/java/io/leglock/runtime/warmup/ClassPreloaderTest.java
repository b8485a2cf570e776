package io.leglock.runtime.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Replica;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
  @Test
  void listsTheClassesOfOneModule() throws Exception {
    assertThat(ClassPreloader.listModuleClasses(Replica.class))
        .contains(
            "io.leglock.consensus.raft.Election",
            "io.leglock.consensus.raft.PeerMessage$TimeoutNow")
        .allMatch(name -> name.startsWith("io.leglock.consensus."));
  }
}
