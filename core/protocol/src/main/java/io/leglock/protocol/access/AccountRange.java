package io.leglock.protocol.access;

/** The accounts from {@code first} to {@code last}, inclusive. */
public record AccountRange(int first, int last) {
  public static final AccountRange ALL = new AccountRange(0, Integer.MAX_VALUE);

  public boolean contains(int account) {
    return first <= account && account <= last;
  }
}
