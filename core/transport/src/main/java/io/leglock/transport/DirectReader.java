package io.leglock.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and decrypts one connection's input into buffers of its thread. That skips the pipeline and
 * its pooled buffers; see journal/fixed-costs.md. It takes the channel's place in the selector, and
 * passes on every event other than plain readability. Both paths can alternate, because BoringSSL
 * holds an incomplete record and the {@link Connection} an incomplete frame.
 */
final class DirectReader implements EpollIoHandle {
  /** The connections of one event loop share them. */
  static final class Buffers {
    private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(Sockets.READ_BUFFER_BYTES);

    /** A read can also complete a record that the engine holds. */
    private final ByteBuffer plaintext = ByteBuffer.allocateDirect(2 * Sockets.READ_BUFFER_BYTES);

    private final ByteBuf plaintextView = Unpooled.wrappedBuffer(plaintext);
  }

  private final EpollIoHandle channelHandle;
  private final Socket socket;
  private final Buffers buffers;
  private @Nullable Connection connection;
  private @Nullable SSLEngine engine;
  private int maxReadCount;

  DirectReader(EpollIoHandle channelHandle, Buffers buffers) {
    this.channelHandle = channelHandle;
    this.buffers = buffers;
    socket = (Socket) channelHandle.fd();
  }

  /** Has no effect with the JDK's TLS engine, which leaves an incomplete record to its caller. */
  void attachConnection(Connection target, int maxReadsPerIteration) {
    SslHandler tls = target.channel.pipeline().get(SslHandler.class);
    if (tls == null || tls.engine() instanceof ReferenceCountedOpenSslEngine) {
      engine = tls == null ? null : tls.engine();
      maxReadCount = maxReadsPerIteration;
      connection = target;
    }
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    if (connection == null
        || ((EpollIoEvent) event).ops().value() != EpollIoOps.EPOLLIN.value()
        || !tryReadInput(connection)) {
      channelHandle.handle(registration, event);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void registered() {
    channelHandle.registered();
  }

  @Override
  public void unregistered() {
    channelHandle.unregistered();
  }

  @Override
  public void close() throws Exception {
    channelHandle.close();
  }

  /** Returns false at the end of the stream, which the channel must read itself. */
  private boolean tryReadInput(Connection target) {
    Channel channel = target.channel;
    try {
      for (int count = 1; socket.isOpen(); count++) {
        ByteBuffer input = engine == null ? buffers.plaintext : buffers.ciphertext;
        int byteCount = socket.recv(input, 0, Sockets.READ_BUFFER_BYTES);
        if (byteCount <= 0) {
          return byteCount == 0;
        }
        if (engine == null) {
          target.handleInput(buffers.plaintextView.setIndex(0, byteCount));
        } else {
          decryptInput(engine, input.clear().limit(byteCount), target);
        }
        if (byteCount < Sockets.READ_BUFFER_BYTES || count == maxReadCount) {
          break;
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      channel.pipeline().fireExceptionCaught(e);
    }
    return true;
  }

  /** The records before a damaged one or a close_notify alert are still delivered. */
  private void decryptInput(SSLEngine tlsEngine, ByteBuffer ciphertext, Connection target)
      throws SSLException {
    ByteBuffer plaintext = buffers.plaintext.clear();
    SSLEngineResult result;
    try {
      do {
        result = tlsEngine.unwrap(ciphertext, plaintext);
      } while (ciphertext.hasRemaining() && result.bytesConsumed() + result.bytesProduced() > 0);
    } finally {
      if (plaintext.position() > 0) {
        target.handleInput(buffers.plaintextView.setIndex(0, plaintext.position()));
      }
    }
    if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
      target.close();
    } else if (ciphertext.hasRemaining()) {
      throw new SSLException("the TLS engine accepts no input: " + result);
    }
  }
}
