package io.leglock.cli.trade;

import io.leglock.client.GroupResult;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups that the cluster would reject while the rest of the input trades. A retired name
 * or a closed date is valid only under a known ID, so that repeating a file stays possible.
 */
final class SpoolValidator {
  private static final int MAX_OPEN_LOOKUPS = 1_024;

  /** An unavailable shard delays the groups of the other shards by at most this. */
  private static final long PROBE_TIMEOUT_MS = 3_000;

  private record Lookup(GroupId id, CompletableFuture<Optional<String>> error) {}

  private final Queue<Lookup> lookups = new ArrayDeque<>();
  private final LeglockClient client;
  private final Markets markets;

  SpoolValidator(LeglockClient client, Markets markets) {
    this.client = client;
    this.markets = markets;
  }

  /**
   * Throws an {@link InvalidGroupException} for the first such group.
   *
   * @param hasCsvDates whether trade dates are from a column, which release 0.1.0 ignored
   */
  void validateGroups(GroupSpool spool, boolean hasCsvDates) throws IOException {
    // With one date or one account, the cluster rejects either every new group or none.
    CompletableFuture<Set<Integer>> closedEpochDays =
        spool.getTradeDateCount() > 1
            ? fetchClosedEpochDays()
            : CompletableFuture.completedFuture(Set.of());
    if (spool.listAccountIds().size() > 1) {
      requireAuthorized(spool.listAccountIds());
    }
    for (int index = 0; index < spool.getGroupCount(); index++) {
      Group group = spool.readNextGroup().group();
      String cause =
          closedEpochDays.join().contains(group.id().epochDay())
              ? "tradeDate " + group.id().tradeDate() + " is closed"
              : findMarketError(group);
      if (cause != null) {
        lookups.add(
            new Lookup(
                group.id(),
                client.getStatus(group.id()).thenApply(result -> describeError(cause, result))));
      } else if (hasCsvDates) {
        lookups.add(
            new Lookup(
                group.id(),
                client.findFirstReleaseConflict(group, Duration.ofMillis(PROBE_TIMEOUT_MS))));
      }
      if (lookups.size() == MAX_OPEN_LOOKUPS) {
        requireNoError(lookups.remove());
      }
    }
    lookups.forEach(this::requireNoError);
    spool.resetPosition();
  }

  private CompletableFuture<Set<Integer>> fetchClosedEpochDays() {
    return client
        .listTradeDates()
        .thenApply(
            dates ->
                dates.listStatuses().stream()
                    .filter(status -> status.state() != TradeDateStatus.State.OPEN)
                    .map(TradeDateStatus::epochDay)
                    .collect(Collectors.toSet()))
        .exceptionally(failure -> Set.of())
        .completeOnTimeout(Set.of(), PROBE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  /** A node answers FORBIDDEN without asking the shard, so a read that waits is authorized. */
  private void requireAuthorized(List<GroupId> ids) {
    for (int startIndex = 0; startIndex < ids.size(); startIndex += MAX_OPEN_LOOKUPS) {
      List<CompletableFuture<GroupResult>> reads =
          ids.subList(startIndex, Math.min(ids.size(), startIndex + MAX_OPEN_LOOKUPS)).stream()
              .map(
                  id ->
                      client
                          .getStatus(id)
                          .completeOnTimeout(
                              GroupResult.ofError(id, null, ErrorCode.UNKNOWN, ""),
                              PROBE_TIMEOUT_MS,
                              TimeUnit.MILLISECONDS))
              .toList();
      for (CompletableFuture<GroupResult> read : reads) {
        if (read.join().errorCode() == ErrorCode.FORBIDDEN) {
          throw createError(read.join().id(), read.join().detail());
        }
      }
    }
  }

  private void requireNoError(Lookup lookup) {
    Optional<String> error = lookup.error().join();
    if (error.isPresent()) {
      throw createError(lookup.id(), error.get());
    }
  }

  /** {@code cause} is no error if {@code status} shows that the ID is known. */
  private static Optional<String> describeError(String cause, GroupResult status) {
    if (status.errorCode() == null) {
      return Optional.empty();
    }
    return Optional.of(
        status.errorCode() == ErrorCode.NOT_FOUND
            ? cause
            : "%s, and an earlier submission may have traded (%s)"
                .formatted(cause, status.detail()));
  }

  private @Nullable String findMarketError(Group group) {
    if (markets.getAccountStatus(group.id().account()) == TradingStatus.RETIRED) {
      return "the account is retired";
    }
    for (Leg leg : group.legs()) {
      if (markets.getVenueStatus(leg.venue()) == TradingStatus.RETIRED) {
        return "venue \"" + markets.formatVenue(leg.venue()) + "\" is retired";
      }
      if (markets.getInstrument(leg).status() == TradingStatus.RETIRED) {
        try {
          return "symbol \""
              + markets.formatSymbol(markets.convertToCurrentDefinition(leg))
              + "\" is retired";
        } catch (InvalidGroupException e) {
          return e.getMessage(); // The leg fits only an earlier definition of its symbol.
        }
      }
    }
    return markets.findCurrencyError(group);
  }

  private InvalidGroupException createError(GroupId id, String cause) {
    return new InvalidGroupException(
        "group \"%s\" of %s: %s".formatted(id.text(), markets.formatAccount(id.account()), cause));
  }
}
