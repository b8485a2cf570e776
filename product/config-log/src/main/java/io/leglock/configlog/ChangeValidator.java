package io.leglock.configlog;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.FixedSettings;
import io.leglock.runtime.config.MarketChange;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.MarketStore;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Checks a change against a snapshot of the leader's state. With large markets that takes longer
 * than the election timeout, so it must not run on the thread of the {@link ConfigLog}.
 *
 * @param author the name of the admin token that requests the change
 */
record ChangeValidator(
    ConfigRecord parent,
    Markets parentMarkets,
    MarketStore marketStore,
    OptionalInt unverifiedVenue,
    Optional<String> missingTableReason,
    String author,
    Instant time) {
  /** Returns the change that committed {@code next}, if the request is a repetition. */
  Optional<ConfigChange> findEarlierChange(ClusterConfig next) {
    if (next.equals(parent.config())) {
      return Optional.of(parent.history().get(parent.history().size() - 1));
    }
    return next.revision() > parent.config().revision()
        ? Optional.empty()
        : parent.findChange(next);
  }

  /**
   * Returns the log entry of {@code next}, which must be the successor of {@code parent}.
   *
   * @throws IllegalArgumentException if the change is invalid
   * @throws RequestFailedException if the revision is wrong, or the change must wait
   */
  byte[] createEntry(String token, ClusterConfig next) {
    ClusterConfig current = parent.config();
    if (next.revision() != current.revision() + 1) {
      // A conflict says that next is never committed, which a deposed leader may not know.
      throw new RequestFailedException(
          next.revision() > current.revision() ? ErrorCode.NO_QUORUM : ErrorCode.CONFLICT,
          "revision is %d: expected %d".formatted(next.revision(), current.revision() + 1));
    }
    FixedSettings.validateChange(current, next);
    next.validateSize();
    Markets markets = loadValidMarkets(next);
    if (!next.toAccessPolicy(markets).isAdmin(token)) {
      throw new IllegalArgumentException(
          "the change revokes its own token \"%s\": put another admin token in admin.token first"
              .formatted(author));
    }
    List<String> marketChanges = new MarketChange(parentMarkets, markets).describeChanges();
    String description = ConfigDiff.describeChanges(current, next, marketChanges);
    ConfigRecord successor = parent.createSuccessor(next, author, description, time);
    byte[] entry = ConfigEntry.of(successor).encodeBytes();
    // An entry that cannot be parsed would halt every replica, at each start too.
    ConfigEntry.decodeBytes(entry).parseRecord(List.of());
    return entry;
  }

  private Markets loadValidMarkets(ClusterConfig next) {
    if (missingTableReason.isPresent()) {
      throw new RequestFailedException(ErrorCode.NO_QUORUM, missingTableReason.get());
    }
    List<String> missingHashes = marketStore.loadTables(next.toCatalog().manifest());
    if (!missingHashes.isEmpty()) {
      throw new IllegalArgumentException(
          "the config log's leader lacks the market table %s: run `leglock markets apply`"
              .formatted(missingHashes.get(0)));
    }
    Markets markets = marketStore.createMarkets(next.toCatalog());
    MarketChange change = new MarketChange(parentMarkets, markets);
    change.requireStableIntegers();
    next.validateAccounts(markets);
    if (unverifiedVenue.isPresent() && change.addsIntegers()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM,
          "venue %s has not reported its config since the nodes restarted, and may know names that they lost: start, close or retire it before adding a name"
              .formatted(parentMarkets.formatVenue(unverifiedVenue.getAsInt())));
    }
    return markets;
  }
}
