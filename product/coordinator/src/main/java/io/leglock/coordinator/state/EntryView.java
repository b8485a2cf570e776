package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.AbortReason;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable parser of one {@link CommandBatch}. The commands of a committed group become elements
 * of its arrays, and only the others become objects.
 */
final class EntryView {
  /** What a command is. Only {@code CHANGE} has an object. */
  enum Kind {
    BEGIN,
    CHARGE_CREDIT,
    DECIDE_COMMIT,
    RECORD_OUTCOME,
    SETTLE,
    CHANGE
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int KIND = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int SUBMITTER_OFFSET = 3;
  private static final int SUBMITTER_LENGTH = 4;
  private static final int FIELD_COUNT = 5;

  private final Decoder in = new Decoder(new byte[0]);
  private int term;
  private long unixTimeMs;
  private int commandCount;
  private int[] fields = new int[0];
  private long[] sequences = new long[0];
  private @Nullable Object[] objects = new Object[0];
  private boolean hasObjects;

  /** Parses all of {@code entry}, which must not change until {@link #clear}. */
  void wrap(byte[] entry) {
    in.wrap(entry, 0, entry.length);
    int version = CommandBatch.FORMAT.verify(in);
    term = in.readInt();
    unixTimeMs = CommandBatch.readTimeMs(in, version);
    int storedCount = in.readInt();
    for (commandCount = 0; commandCount < storedCount; commandCount++) {
      if (commandCount == sequences.length) {
        sequences = Arrays.copyOf(sequences, 2 * commandCount + 1);
        objects = Arrays.copyOf(objects, sequences.length);
        fields = Arrays.copyOf(fields, sequences.length * FIELD_COUNT);
      }
      readCommand(commandCount);
    }
  }

  /** Releases the objects, of which one can hold megabytes. */
  void clear() {
    if (hasObjects) {
      Arrays.fill(objects, 0, commandCount, null);
      hasObjects = false;
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void readCommand(int index) {
    int start = index * FIELD_COUNT;
    int code = in.readInt();
    Kind kind;
    switch (code) {
      case Command.Begin.CODE, Command.Begin.VERSION_1_CODE -> {
        kind = Kind.BEGIN;
        sequences[index] = -1;
        readSlice(start + OFFSET);
        fields[start + SUBMITTER_OFFSET] = -1;
        if (code == Command.Begin.CODE) {
          readSlice(start + SUBMITTER_OFFSET);
        }
      }
      case Command.DecideCommit.CODE, Command.ChargeCredit.CODE -> {
        kind = code == Command.DecideCommit.CODE ? Kind.DECIDE_COMMIT : Kind.CHARGE_CREDIT;
        sequences[index] = in.readLong();
        readSlice(start + OFFSET);
      }
      case Command.RecordOutcome.CODE -> {
        kind = Kind.RECORD_OUTCOME;
        sequences[index] = in.readLong();
        if (in.readBoolean()) {
          setObject(index, AbortReason.decode(in));
        }
      }
      case Command.Settle.CODE -> {
        kind = Kind.SETTLE;
        sequences[index] = in.readLong();
      }
      default -> {
        kind = Kind.CHANGE;
        sequences[index] = -1;
        setObject(index, Command.decodeChange(code, in));
      }
    }
    fields[start + KIND] = kind.ordinal();
  }

  private void readSlice(int field) {
    int length = in.readInt();
    fields[field] = in.skipBytes(length);
    fields[field + 1] = length;
  }

  private void setObject(int index, Object value) {
    objects[index] = value;
    hasObjects = true;
  }

  int getTerm() {
    return term;
  }

  long getUnixTimeMs() {
    return unixTimeMs;
  }

  int getCommandCount() {
    return commandCount;
  }

  Kind getKind(int index) {
    return KINDS[fields[index * FIELD_COUNT + KIND]];
  }

  /** Returns -1 for BEGIN and CHANGE. */
  long getSequence(int index) {
    return sequences[index];
  }

  byte[] getBuffer() {
    return in.getBuffer();
  }

  /** Returns the offset of the group of BEGIN, of the charges or of the outcome. */
  int getOffset(int index) {
    return fields[index * FIELD_COUNT + OFFSET];
  }

  int getLength(int index) {
    return fields[index * FIELD_COUNT + LENGTH];
  }

  /** Returns -1 for a BEGIN of format version 1. */
  int getSubmitterOffset(int index) {
    return fields[index * FIELD_COUNT + SUBMITTER_OFFSET];
  }

  int getSubmitterLength(int index) {
    return fields[index * FIELD_COUNT + SUBMITTER_LENGTH];
  }

  @Nullable AbortReason getAbortReason(int index) {
    return (AbortReason) objects[index];
  }

  Command.Change getChange(int index) {
    return (Command.Change) Objects.requireNonNull(objects[index]);
  }
}
