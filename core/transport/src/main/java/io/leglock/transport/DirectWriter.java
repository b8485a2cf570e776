package io.leglock.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and sends one connection's small writes while its channel has nothing pending. That
 * skips the pipeline's queues and pooled buffers; see journal/small-writes.md.
 */
final class DirectWriter {
  /** The largest plaintext of one TLS record. */
  static final int MAX_WRITE_BYTES = 16 * 1024;

  /** The connections of one event loop share them. */
  static final class Buffers {
    private final ByteBuffer plaintext = ByteBuffer.allocateDirect(MAX_WRITE_BYTES);
    private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(2 * MAX_WRITE_BYTES);
  }

  private final Buffers buffers;
  private final Channel channel;
  private final Socket socket;
  private final ChannelOutboundBuffer pendingOutput;
  private final @Nullable ChannelHandlerContext tlsContext;
  private final @Nullable SSLEngine engine;

  private DirectWriter(UnixChannel channel, Buffers buffers) {
    this.channel = channel;
    this.buffers = buffers;
    socket = (Socket) channel.fd();
    pendingOutput = channel.unsafe().outboundBuffer();
    tlsContext = channel.pipeline().context(SslHandler.class);
    engine = tlsContext == null ? null : ((SslHandler) tlsContext.handler()).engine();
  }

  /** Returns null unless {@code channel} is an open socket of the native transport. */
  static @Nullable DirectWriter forChannel(Channel channel, Buffers buffers) {
    return channel instanceof UnixChannel socket && channel.unsafe().outboundBuffer() != null
        ? new DirectWriter(socket, buffers)
        : null;
  }

  /** The pending bytes include those that the TLS handler has not yet encrypted. */
  boolean canWrite(int length) {
    return length <= MAX_WRITE_BYTES
        && pendingOutput.totalPendingWriteBytes() == 0
        && socket.isOpen();
  }

  /** Empties {@code frames}. Returns false if the socket has not taken all of them. */
  boolean writeFrames(FrameWriter frames) {
    buffers.plaintext.clear().put(frames.finishFrames(), 0, frames.getByteCount()).flip();
    frames.clear();
    try {
      return sendPlaintext();
    } catch (IOException e) {
      channel.pipeline().fireExceptionCaught(e);
      return false;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
  private boolean sendPlaintext() throws IOException {
    ByteBuffer output = buffers.plaintext;
    if (engine != null) {
      output = encryptBytes(engine, output, buffers.ciphertext.clear());
    }
    int sentCount = socket.send(output, 0, output.limit());
    if (sentCount == output.limit()) {
      return true;
    }
    ByteBuf rest = channel.alloc().ioBuffer(output.position(sentCount).remaining());
    // A write through the TLS handler's context starts behind that handler.
    (tlsContext == null ? channel : tlsContext)
        .writeAndFlush(rest.writeBytes(output), channel.voidPromise());
    return false;
  }

  /** The engine may first produce a record of its own, such as a key update. */
  private static ByteBuffer encryptBytes(
      SSLEngine engine, ByteBuffer plaintext, ByteBuffer ciphertext) throws IOException {
    while (plaintext.hasRemaining()) {
      SSLEngineResult result = engine.wrap(plaintext, ciphertext);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new IOException("the TLS engine accepts no output: " + result);
      }
    }
    return ciphertext.flip();
  }
}
