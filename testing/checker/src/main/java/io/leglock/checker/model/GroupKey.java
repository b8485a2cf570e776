package io.leglock.checker.model;

/** Identifies a group: the index of its account, and the client's ID. */
public record GroupKey(int account, String id) {
  @Override
  public String toString() {
    return Names.formatAccount(account) + "/" + id;
  }
}
