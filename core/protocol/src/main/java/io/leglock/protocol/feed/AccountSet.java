package io.leglock.protocol.feed;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of account indexes, with a test that is fast enough for every outcome. */
public final class AccountSet implements Encodable {
  public static final AccountSet ALL = of(List.of(AccountRange.ALL));

  /** The bounds of disjoint ranges, in ascending order. */
  private final int[] firstAccounts;

  private final int[] lastAccounts;
  private final int minAccount;
  private final int maxAccount;

  private AccountSet(List<AccountRange> ranges) {
    firstAccounts = ranges.stream().mapToInt(AccountRange::first).toArray();
    lastAccounts = ranges.stream().mapToInt(AccountRange::last).toArray();
    minAccount = ranges.isEmpty() ? 0 : firstAccounts[0];
    maxAccount = ranges.isEmpty() ? -1 : lastAccounts[ranges.size() - 1];
  }

  /** Returns the union of {@code ranges}. */
  public static AccountSet of(Collection<AccountRange> ranges) {
    List<AccountRange> merged = new ArrayList<>();
    for (AccountRange range :
        ranges.stream()
            .filter(range -> range.first() <= range.last())
            .sorted(Comparator.comparingInt(AccountRange::first))
            .toList()) {
      int lastIndex = merged.size() - 1;
      if (lastIndex >= 0 && range.first() - 1 <= merged.get(lastIndex).last()) {
        AccountRange previous = merged.get(lastIndex);
        merged.set(
            lastIndex, new AccountRange(previous.first(), Math.max(previous.last(), range.last())));
      } else {
        merged.add(range);
      }
    }
    return new AccountSet(merged);
  }

  /** Returns the accounts for which {@link Grant#mayRead} is true. */
  public static AccountSet ofReadable(Grant grant) {
    return grant.gateway() ? ALL : of(grant.accounts());
  }

  public static AccountSet ofAccount(int account) {
    return of(List.of(new AccountRange(account, account)));
  }

  public boolean contains(int account) {
    if (account < minAccount || account > maxAccount) {
      return false;
    }
    int index = Arrays.binarySearch(firstAccounts, account);
    return index >= 0 || account <= lastAccounts[-index - 2];
  }

  public AccountSet intersect(AccountSet other) {
    List<AccountRange> overlaps = new ArrayList<>();
    int index = 0;
    int otherIndex = 0;
    while (index < firstAccounts.length && otherIndex < other.firstAccounts.length) {
      overlaps.add(
          new AccountRange(
              Math.max(firstAccounts[index], other.firstAccounts[otherIndex]),
              Math.min(lastAccounts[index], other.lastAccounts[otherIndex])));
      if (lastAccounts[index] < other.lastAccounts[otherIndex]) {
        index++;
      } else {
        otherIndex++;
      }
    }
    return of(overlaps);
  }

  public long countAccounts() {
    long accountCount = 0;
    for (int index = 0; index < firstAccounts.length; index++) {
      accountCount += lastAccounts[index] + 1L - firstAccounts[index];
    }
    return accountCount;
  }

  public int[] listAccounts() {
    return listRanges().stream()
        .flatMapToInt(range -> IntStream.rangeClosed(range.first(), range.last()))
        .toArray();
  }

  public List<AccountRange> listRanges() {
    List<AccountRange> ranges = new ArrayList<>(firstAccounts.length);
    for (int index = 0; index < firstAccounts.length; index++) {
      ranges.add(new AccountRange(firstAccounts[index], lastAccounts[index]));
    }
    return ranges;
  }

  @Override
  public void encode(Encoder out) {
    out.writeInt(firstAccounts.length);
    listRanges().forEach(range -> out.writeInt(range.first()).writeInt(range.last()));
  }

  public static AccountSet decode(Decoder in) {
    return of(in.readList(range -> new AccountRange(range.readInt(), range.readInt())));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof AccountSet set
        && Arrays.equals(firstAccounts, set.firstAccounts)
        && Arrays.equals(lastAccounts, set.lastAccounts);
  }

  @Override
  public int hashCode() {
    return listRanges().hashCode();
  }

  @Override
  public String toString() {
    return listRanges().toString();
  }
}
