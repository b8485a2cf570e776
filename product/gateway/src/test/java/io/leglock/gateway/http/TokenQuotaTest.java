package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.access.Grant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TokenQuotaTest {
  @Test
  void limitsEachTokenSeparatelyUntilItsRequestEnds() {
    TokenQuota quota = new TokenQuota("requests", 1);
    Grant first = new Grant("first", List.of(), false);
    CompletableFuture<String> openRequest = new CompletableFuture<>();
    assertThat(quota.runRequest(first, () -> openRequest)).isNotDone();

    assertThatThrownBy(() -> runCompletedRequest(quota, first))
        .hasMessageContaining("1 open requests");
    assertThat(runCompletedRequest(quota, new Grant("second", List.of(), false)))
        .isEqualTo("result");
    openRequest.completeExceptionally(new IllegalStateException());
    assertThat(runCompletedRequest(quota, first)).isEqualTo("result");
  }

  private static String runCompletedRequest(TokenQuota quota, Grant grant) {
    return quota.runRequest(grant, () -> CompletableFuture.completedFuture("result")).join();
  }
}
