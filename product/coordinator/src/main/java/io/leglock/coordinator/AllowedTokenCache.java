package io.leglock.coordinator;

import org.agrona.collections.Int2ObjectHashMap;

/**
 * Has the last token that passed a check for each account. The check itself follows five references
 * from the token's name to its accounts, and with thousands of tokens each misses the CPU's cache.
 * The owner must clear it whenever the check's result could change.
 */
final class AllowedTokenCache {
  private static final int MAX_ACCOUNT_COUNT = 16_384;

  private final Int2ObjectHashMap<String> tokenNamesByAccount = new Int2ObjectHashMap<>();

  boolean containsToken(String tokenName, int account) {
    return tokenName.equals(tokenNamesByAccount.get(account));
  }

  void addToken(String tokenName, int account) {
    if (tokenNamesByAccount.size() >= MAX_ACCOUNT_COUNT) {
      clear();
    }
    tokenNamesByAccount.put(account, tokenName);
  }

  void clear() {
    tokenNamesByAccount.clear();
  }
}
