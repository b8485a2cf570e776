package io.leglock.runtime.control;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.validation.FieldChecks;
import java.util.ArrayList;
import java.util.List;

/**
 * An entry or a snapshot of the config log. In format 2 each one holds the whole state.
 *
 * @param unhashedChanges only in format 1, whose {@code text} has no history: the changes since the
 *     previous entry
 * @param text a {@link ConfigRecord}
 * @param formerNodeSets earlier placements of shards, of which a majority may not know that the
 *     shard has moved. See {@link ConfigLease}.
 */
record ConfigEntry(
    List<ConfigChange> unhashedChanges, String text, List<List<Integer>> formerNodeSets) {
  private static final int FORMAT_VERSION = 2;

  static ConfigEntry of(ConfigRecord config, List<List<Integer>> formerNodeSets) {
    return new ConfigEntry(List.of(), config.formatText(), formerNodeSets);
  }

  /** Every replica derives the same hashes for the changes of format 1. */
  ConfigRecord parseRecord(List<ConfigChange> previousHistory) {
    ConfigRecord parsed = ConfigRecord.parseText("an entry of the config log", text);
    if (unhashedChanges.isEmpty()) {
      return parsed;
    }
    List<ConfigChange> history = new ArrayList<>(previousHistory);
    for (ConfigChange change : unhashedChanges) {
      String previousHash = history.isEmpty() ? "" : history.get(history.size() - 1).hash();
      history.add(
          new ConfigChange(
              change.revision(),
              ConfigChange.computeHash(previousHash, change.formatLine()),
              change.author(),
              change.time(),
              change.description()));
    }
    return new ConfigRecord(0, parsed.initialLogNodes(), parsed.config(), history);
  }

  byte[] encodeBytes() {
    Encoder out = new Encoder().writeInt(FORMAT_VERSION).writeString(text);
    out.writeInt(formerNodeSets.size());
    formerNodeSets.forEach(out::writeIntList);
    return out.toByteArray();
  }

  static ConfigEntry decodeBytes(byte[] data) {
    Decoder in = new Decoder(data);
    int version = in.readInt();
    FieldChecks.requireRange("config log format version", version, 1, FORMAT_VERSION);
    return version == 1
        ? new ConfigEntry(in.readList(ConfigEntry::decodeChange), in.readString(), List.of())
        : new ConfigEntry(List.of(), in.readString(), in.readList(Decoder::readIntList));
  }

  private static ConfigChange decodeChange(Decoder in) {
    return new ConfigChange(in.readLong(), "", in.readString(), in.readString(), in.readString());
  }
}
