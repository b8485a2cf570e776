package io.leglock.runtime.config.replication;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.MarketDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The market tables that a process holds, in memory and on disk. It is thread-safe. */
public final class MarketStore {
  private static final Logger LOG = LoggerFactory.getLogger(MarketStore.class);

  private final Map<String, MarketTable> tablesByHash = new ConcurrentHashMap<>();
  private final Function<Manifest, List<String>> hashSelector;
  private final List<MarketDirectory> directories;

  /**
   * Creates a store that reads its files on first use.
   *
   * @param hashSelector returns the tables that this process needs
   * @param directories the process's own, then any that holds only copies
   */
  MarketStore(Function<Manifest, List<String>> hashSelector, List<MarketDirectory> directories) {
    this.hashSelector = hashSelector;
    this.directories = directories;
  }

  public static MarketStore createInMemory() {
    return new MarketStore(Manifest::listHashes, List.of());
  }

  /** Loads the needed tables from disk, and returns the hashes of those that are not there. */
  public List<String> loadTables(Manifest manifest) {
    List<String> missingHashes = new ArrayList<>();
    for (String hash : hashSelector.apply(manifest)) {
      for (int index = 0; index < directories.size() && !tablesByHash.containsKey(hash); index++) {
        MarketTable table = directories.get(index).findTable(hash);
        if (table != null) {
          directories.subList(0, index).forEach(directory -> directory.writeTable(table));
          tablesByHash.put(hash, table);
        }
      }
      if (!tablesByHash.containsKey(hash)) {
        missingHashes.add(hash);
      }
    }
    return missingHashes;
  }

  public @Nullable MarketTable findTable(String hash) {
    return tablesByHash.get(hash);
  }

  /** Also finds a table that the current config does not name. */
  public @Nullable MarketTable findStoredTable(String hash) {
    MarketTable table = findTable(hash);
    return table != null ? table : MarketDirectory.findTable(directories, hash);
  }

  public Markets createMarkets(Catalog catalog) {
    return Markets.of(catalog, tablesByHash);
  }

  /** Returns once {@code table} is durable. */
  public void addTable(MarketTable table) {
    for (int index = 0; index < directories.size(); index++) {
      try {
        directories.get(index).writeTable(table);
      } catch (UncheckedIOException e) {
        if (index == 0) {
          throw e;
        }
        LOG.warn("cannot copy a market table: {}", e.getMessage());
      }
    }
    tablesByHash.put(table.getHash(), table);
  }

  void removeUnusedTables(Manifest manifest) {
    tablesByHash.keySet().retainAll(Set.copyOf(manifest.listHashes()));
    try {
      for (MarketDirectory directory : directories) {
        directory.deleteUnusedTables(manifest);
      }
    } catch (IOException e) {
      LOG.warn("cannot delete an unused market table: {}", e.getMessage());
    }
  }
}
