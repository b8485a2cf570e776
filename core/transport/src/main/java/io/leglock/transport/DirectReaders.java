package io.leglock.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import org.jspecify.annotations.Nullable;

/** The selector of an {@link EventThread}. It gives each epoll channel a {@link DirectReader}. */
final class DirectReaders implements IoHandler {
  private final IoHandler selector;
  private final DirectReader.Buffers buffers = new DirectReader.Buffers();
  private @Nullable IoHandle lastHandle;
  private @Nullable DirectReader lastReader;

  DirectReaders(IoHandler selector) {
    this.selector = selector;
  }

  /** Has no effect unless the channel of {@code connection} was the last to be registered. */
  void attachConnection(Connection connection, int maxReadsPerIteration) {
    if (lastReader != null && connection.channel.unsafe().equals(lastHandle)) {
      lastReader.attachConnection(connection, maxReadsPerIteration);
    }
    lastHandle = null;
    lastReader = null;
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    lastHandle = handle;
    lastReader = handle instanceof EpollIoHandle epoll ? new DirectReader(epoll, buffers) : null;
    return selector.register(lastReader == null ? handle : lastReader);
  }

  @Override
  public void initialize() {
    selector.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return selector.run(context);
  }

  @Override
  public void prepareToDestroy() {
    selector.prepareToDestroy();
  }

  @Override
  public void destroy() {
    selector.destroy();
  }

  @Override
  public void wakeup() {
    selector.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return selector.isCompatible(handleType);
  }
}
