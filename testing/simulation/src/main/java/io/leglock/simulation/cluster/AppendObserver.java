package io.leglock.simulation.cluster;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.archive.OutcomeArchive;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.function.ObjLongConsumer;

/**
 * Passes {@code listener} each payload and its record index, just before {@code archive} appends
 * it. Reading the groups back instead would find damage that the product must find by itself.
 */
record AppendObserver(OutcomeArchive archive, ObjLongConsumer<byte[]> listener)
    implements InvocationHandler {
  static OutcomeArchive observeAppends(OutcomeArchive archive, ObjLongConsumer<byte[]> listener) {
    return (OutcomeArchive)
        Proxy.newProxyInstance(
            OutcomeArchive.class.getClassLoader(),
            new Class<?>[] {OutcomeArchive.class},
            new AppendObserver(archive, listener));
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    if (method.getName().equals("append")) {
      byte[] bytes = new Encoder().write((Encodable) arguments[arguments.length - 1]).toByteArray();
      listener.accept(bytes, archive.getSize());
    }
    try {
      return method.invoke(archive, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
