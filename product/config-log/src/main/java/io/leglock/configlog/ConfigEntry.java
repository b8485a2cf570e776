package io.leglock.configlog;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * An entry or a snapshot of the config log. Since format 2 each one holds the whole state.
 *
 * @param unhashedChanges only in format 1, whose {@code text} has no history: the changes since the
 *     previous entry
 * @param text a {@link ConfigRecord}
 */
record ConfigEntry(List<ConfigChange> unhashedChanges, String text) {
  private static final int FORMAT_VERSION = 3;

  static ConfigEntry of(ConfigRecord config) {
    return new ConfigEntry(List.of(), config.formatText());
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
    return new Encoder().writeInt(FORMAT_VERSION).writeString(text).toByteArray();
  }

  /** Ignores the former placements with which format 2 ends. */
  static ConfigEntry decodeBytes(byte[] data) {
    Decoder in = new Decoder(data);
    int version = in.readInt();
    FieldChecks.requireRange("config log format version", version, 1, FORMAT_VERSION);
    return new ConfigEntry(
        version == 1 ? in.readList(ConfigEntry::decodeChange) : List.of(), in.readString());
  }

  private static ConfigChange decodeChange(Decoder in) {
    return new ConfigChange(in.readLong(), "", in.readString(), in.readString(), in.readString());
  }
}
