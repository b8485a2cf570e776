package io.leglock.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes fixed-width integers at any offset of an array. */
public final class LittleEndian {
  private static final VarHandle SHORT_VIEW = createView(short[].class);
  private static final VarHandle INT_VIEW = createView(int[].class);
  private static final VarHandle LONG_VIEW = createView(long[].class);

  private LittleEndian() {}

  public static int getUnsignedShort(byte[] buffer, int offset) {
    return Short.toUnsignedInt((short) SHORT_VIEW.get(buffer, offset));
  }

  public static int getInt(byte[] buffer, int offset) {
    return (int) INT_VIEW.get(buffer, offset);
  }

  public static long getLong(byte[] buffer, int offset) {
    return (long) LONG_VIEW.get(buffer, offset);
  }

  /** Stores the low 16 bits of {@code value}. */
  public static void putShort(byte[] buffer, int offset, int value) {
    SHORT_VIEW.set(buffer, offset, (short) value);
  }

  public static void putInt(byte[] buffer, int offset, int value) {
    INT_VIEW.set(buffer, offset, value);
  }

  public static void putLong(byte[] buffer, int offset, long value) {
    LONG_VIEW.set(buffer, offset, value);
  }

  /** Returns the word whose first four bytes are {@code low} and whose others are {@code high}. */
  public static long packInts(int low, int high) {
    return Integer.toUnsignedLong(low) | ((long) high << Integer.SIZE);
  }

  private static VarHandle createView(Class<?> arrayClass) {
    return MethodHandles.byteArrayViewVarHandle(arrayClass, ByteOrder.LITTLE_ENDIAN);
  }
}
