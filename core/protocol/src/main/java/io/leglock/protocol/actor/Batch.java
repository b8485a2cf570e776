package io.leglock.protocol.actor;

import java.util.function.BiConsumer;

/** An immutable sequence of messages with their peers, which it may decode as it is read. */
public interface Batch<T> {
  int getSize();

  void forEach(BiConsumer<Address, T> receiver);
}
