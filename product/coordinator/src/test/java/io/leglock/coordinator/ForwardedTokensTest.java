package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForwardedTokensTest {
  private final ForwardedTokens tokens = new ForwardedTokens();

  @Test
  void cachedCheckCoversOnlyItsNameAndAccount() {
    assertThat(tokens.mayTrade("desk", 1)).isFalse();
    tokens.addToken("secret", createPolicy("secret", 1));

    assertThat(tokens.mayTrade("desk", 1)).isTrue();
    assertThat(tokens.mayTrade("desk", 2)).isFalse();
    assertThat(tokens.mayTrade("other", 1)).isFalse();
  }

  @Test
  void newPolicyEndsCachedChecks() {
    tokens.addToken("secret", createPolicy("secret", 1));
    assertThat(tokens.mayTrade("desk", 1)).isTrue();

    tokens.applyPolicy(createPolicy("secret", 2));
    assertThat(tokens.mayTrade("desk", 1)).isFalse();
    assertThat(tokens.mayTrade("desk", 2)).isTrue();

    tokens.applyPolicy(createPolicy("new-secret-of-the-same-name", 2));
    assertThat(tokens.mayTrade("desk", 2)).isFalse();
  }

  private static AccessPolicy createPolicy(String token, int account) {
    Grant grant = new Grant("desk", List.of(new AccountRange(account, account)), false);
    return new AccessPolicy(Map.of(AccessPolicy.hashToken(token), grant), List.of());
  }
}
