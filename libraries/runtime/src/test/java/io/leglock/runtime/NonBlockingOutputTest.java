package io.leglock.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void blockedTargetBlocksNoCallerAndLosesOnlyTheOverflow() {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    NonBlockingOutput output =
        new NonBlockingOutput(
            new PrintStream(received, false, UTF_8) {
              @Override
              public void write(byte[] bytes, int offset, int length) {
                resumption.join();
                super.write(bytes, offset, length);
              }
            });

    output.write('a');
    output.write(
        new byte[NonBlockingOutput.MAX_QUEUED_BYTES], 0, NonBlockingOutput.MAX_QUEUED_BYTES);
    output.write('b');
    output.drainQueue();
    resumption.complete(true);
    while (!received.toString(UTF_8).endsWith("\nb")) {
      output.drainQueue();
    }

    assertThat(received.toString(UTF_8))
        .isEqualTo("a\nleglock: dropped 1048576 bytes while stderr was blocked\nb");
  }
}
