package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.Sha256;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.validation.FieldChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the named accounts, or of one venue's instruments. An entry keeps its
 * index in every later version, so the integers in stored groups keep their meaning. Processes
 * store and fetch a table under the SHA-256 hash of its bytes.
 */
public final class MarketTable {
  public static final int MAX_ENTRY_COUNT = 1_000_000;

  /** A table travels in one frame. */
  public static final int MAX_BYTES = 15 << 20;

  public static final MarketTable EMPTY = of(List.of());

  private static final int FORMAT_VERSION = 1;

  private final List<MarketEntry> entries;
  private final byte[] bytes;
  private final String hash;
  private final Map<String, Integer> firstIndexByKey = new HashMap<>();

  /** Links the entries of one key: those that are not retired, then the others, newest first. */
  private final int[] nextIndexes;

  /** The values of {@code securityId} that have a lower-case letter. */
  private final Set<String> lowerCaseSecurityIds = new HashSet<>();

  private MarketTable(List<MarketEntry> entries, byte[] bytes) {
    FieldChecks.requireRange("the count of definitions", entries.size(), 0, MAX_ENTRY_COUNT);
    FieldChecks.requireRange("the size of the definitions in bytes", bytes.length, 0, MAX_BYTES);
    this.entries = entries;
    this.bytes = bytes;
    hash = Sha256.computeHex(bytes);
    nextIndexes = new int[entries.size()];
    for (MarketEntry entry : entries) {
      if (entry instanceof Instrument instrument) {
        String id = instrument.contract().attributes().get(InstrumentField.SECURITY_ID);
        if (id != null && !id.equals(toKey(id))) {
          lowerCaseSecurityIds.add(id);
        }
      }
    }
    for (boolean linksRetired : new boolean[] {true, false}) {
      for (int index = 0; index < entries.size(); index++) {
        MarketEntry entry = entries.get(index);
        if ((entry.status() == TradingStatus.RETIRED) == linksRetired) {
          nextIndexes[index] =
              Objects.requireNonNullElse(firstIndexByKey.put(toKey(entry.name()), index), -1);
        }
      }
    }
  }

  public static MarketTable of(List<? extends MarketEntry> entries) {
    return new MarketTable(List.copyOf(entries), encodeEntries(entries));
  }

  public static MarketTable decodeBytes(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    FieldChecks.requireRange(
        "market table format version", in.readInt(), FORMAT_VERSION, FORMAT_VERSION);
    Map<Contract, Contract> contracts = new HashMap<>();
    Function<Decoder, MarketEntry> entryDecoder =
        in.readBoolean() ? NamedAccount::decode : entry -> Instrument.decode(entry, contracts);
    return new MarketTable(in.readList(entryDecoder), bytes);
  }

  /** Returns the key that all letter cases of {@code name} share. */
  public static String toKey(String name) {
    return name.toUpperCase(Locale.ROOT);
  }

  public String getHash() {
    return hash;
  }

  /** Returns the backing array, which the caller must not change. */
  public byte[] getBytes() {
    return bytes;
  }

  /**
   * Returns the bytes of this table of accounts, with an empty name where {@code isVisible} fails.
   */
  public byte[] encodeVisibleAccounts(IntPredicate isVisible) {
    MarketEntry hidden = new NamedAccount("", TradingStatus.RETIRED);
    return encodeEntries(
        IntStream.range(0, entries.size())
            .mapToObj(
                index ->
                    isVisible.test(Catalog.FIRST_NAMED_INDEX + index) ? entries.get(index) : hidden)
            .toList());
  }

  public List<MarketEntry> listEntries() {
    return Collections.unmodifiableList(entries);
  }

  public @Nullable MarketEntry findEntry(int index) {
    return index >= 0 && index < entries.size() ? entries.get(index) : null;
  }

  /**
   * Returns the definition of a leg's {@code symbol} in this table of instruments, or null if it
   * has none. Every numbered symbol has {@link Instrument#NUMBERED}.
   */
  public @Nullable Instrument findInstrument(int symbol) {
    return Catalog.isNamed(symbol)
        ? (Instrument) findEntry(symbol - Catalog.FIRST_NAMED_INDEX)
        : Instrument.NUMBERED;
  }

  /** Returns the index of the current entry of {@code name}, else of its newest one, else -1. */
  public int findIndex(String name) {
    return skipOtherNames(firstIndexByKey.getOrDefault(toKey(name), -1), name);
  }

  /** Returns the index of the next entry with the name of entry {@code index}, or -1. */
  int findNextIndex(int index) {
    return skipOtherNames(nextIndexes[index], entries.get(index).name());
  }

  /** Returns the names that equal {@code name} in any letter case, oldest first, retired or not. */
  List<String> listCaseVariants(String name) {
    return IntStream.iterate(
            firstIndexByKey.getOrDefault(toKey(name), -1),
            index -> index >= 0,
            index -> nextIndexes[index])
        .sorted()
        .mapToObj(index -> entries.get(index).name())
        .distinct()
        .toList();
  }

  boolean hasLowerCaseSecurityId(String id) {
    return lowerCaseSecurityIds.contains(id);
  }

  private int skipOtherNames(int firstIndex, String name) {
    int index = firstIndex;
    while (index >= 0 && !entries.get(index).hasName(name)) {
      index = nextIndexes[index];
    }
    return index;
  }

  /** Returns the next version, in which every entry other than {@code listed} is retired. */
  public MarketTable mergeEntries(List<? extends MarketEntry> listed) {
    List<MarketEntry> merged = new ArrayList<>(entries);
    merged.replaceAll(entry -> entry.withStatus(TradingStatus.RETIRED));
    for (MarketEntry entry : listed) {
      int index = findIndex(entry.name());
      while (index >= 0 && !entries.get(index).hasSameDefinition(entry)) {
        index = findNextIndex(index);
      }
      if (index < 0) {
        merged.add(entry);
      } else {
        // An account keeps its spelling, which is part of every ExecID.
        merged.set(
            index,
            entry instanceof NamedAccount ? entries.get(index).withStatus(entry.status()) : entry);
      }
    }
    return of(merged);
  }

  /** Returns this table plus the entries that {@code next} appends, which are not tradable yet. */
  public MarketTable stageEntries(MarketTable next) {
    List<MarketEntry> staged = new ArrayList<>(entries);
    next.entries.stream()
        .skip(entries.size())
        .forEach(entry -> staged.add(entry.withStatus(TradingStatus.RETIRED)));
    return staged.size() == entries.size() ? this : of(staged);
  }

  private static byte[] encodeEntries(List<? extends MarketEntry> entries) {
    boolean hasAccounts = !entries.isEmpty() && entries.get(0) instanceof NamedAccount;
    return new Encoder()
        .writeInt(FORMAT_VERSION)
        .writeBoolean(hasAccounts)
        .writeList(entries)
        .toByteArray();
  }
}
