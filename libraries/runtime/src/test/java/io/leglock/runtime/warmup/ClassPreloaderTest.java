package io.leglock.runtime.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.storage.log.DurableLog;
import org.junit.jupiter.api.Test;

class ClassPreloaderTest {
  @Test
  void listsTheClassesOfOneModule() throws Exception {
    assertThat(ClassPreloader.listModuleClasses(DurableLog.class))
        .contains(
            "io.leglock.storage.log.SegmentWriter", "io.leglock.storage.log.FileLog$FileOperation")
        .allMatch(name -> name.startsWith("io.leglock.storage."));
  }
}
