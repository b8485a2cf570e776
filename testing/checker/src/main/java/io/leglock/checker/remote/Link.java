package io.leglock.checker.remote;

import io.leglock.checker.format.BlockInput;
import io.leglock.checker.format.BlockOutput;
import io.leglock.checker.format.ByteReader;
import io.leglock.checker.format.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BiFunction;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * A connection from a sender to a checker, or from a host to the first of its {@link HostGroup},
 * with one block stream in each direction.
 *
 * <pre>
 * checker: nonce
 * sender:  proof, nonce, sender name, the checker's position in the sender's list
 * checker: error (empty if accepted), proof
 * sender:  blocks of records, end marker
 * checker: end marker, once it has stored every record
 * </pre>
 */
final class Link {
  static final String SENDER_ROLE = "leglock-sender";
  static final String CHECKER_ROLE = "leglock-checker";
  static final int HANDSHAKE_TIMEOUT_MS = 60_000;
  private static final int KEEPALIVE_SECONDS = 5;
  private static final int CONNECT_TIMEOUT_MS = 10_000;
  private static final int MIN_RETRY_DELAY_MS = 100;
  private static final int MAX_RETRY_DELAY_MS = 1_000;
  private static final int CHUNK_BYTES = 32 << 10;

  final BlockOutput output;
  final BlockInput input;
  private final Socket socket;
  private final Credentials credentials;

  Link(Socket socket, Credentials credentials, boolean isSender) throws IOException {
    this.socket = socket;
    this.credentials = credentials;
    socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    // A host that loses power closes no connection.
    socket.setKeepAlive(true);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_SECONDS);
    Socket secured = credentials.secureSocket(socket, isSender);
    output = new BlockOutput(secured.getOutputStream());
    output.flush();
    input = new BlockInput(secured.getInputStream());
  }

  /** Waits until {@code address} listens, and completes the sender's side of the handshake. */
  static Link connectSender(
      InetSocketAddress address,
      Credentials credentials,
      String name,
      String position,
      SocketGroup sockets)
      throws IOException, InterruptedException {
    Link link = new Link(connectSocket(address, sockets), credentials, true);
    String nonce = UUID.randomUUID().toString();
    link.sendTexts(
        credentials.computeProof(SENDER_ROLE, link.receiveBlock().readText()),
        nonce,
        name,
        position);
    ByteReader reply = link.receiveBlock();
    String error = reply.readText();
    if (!error.isEmpty()) {
      throw new IOException(error);
    }
    if (!credentials.isValidProof(reply.readText(), CHECKER_ROLE, nonce)) {
      throw new IOException("the checker does not know the token");
    }
    link.socket.setSoTimeout(0);
    return link;
  }

  /**
   * Completes the listener's side of the handshake, and returns the sender's name.
   *
   * @param register takes the sender's name and position, and returns why it is refused, or null
   */
  String acceptSender(BiFunction<String, String, @Nullable String> register) throws IOException {
    String nonce = UUID.randomUUID().toString();
    sendTexts(nonce);
    ByteReader hello = receiveBlock();
    boolean knowsToken = credentials.isValidProof(hello.readText(), SENDER_ROLE, nonce);
    String proof = credentials.computeProof(CHECKER_ROLE, hello.readText());
    String name = hello.readText();
    String error = knowsToken ? register.apply(name, hello.readText()) : "the token is wrong";
    if (error != null) {
      sendTexts(error);
      throw new IOException(error);
    }
    sendTexts("", proof);
    socket.setSoTimeout(0);
    return name;
  }

  void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
  }

  /** Sends a message of any length: a block with the length, then blocks with the bytes. */
  void sendMessage(byte[] bytes) throws IOException {
    output.writeBlock(new ByteWriter().putVarint(bytes.length));
    for (int offset = 0; offset < bytes.length; offset += CHUNK_BYTES) {
      ByteWriter block = new ByteWriter();
      block.putSlice(bytes, offset, Math.min(CHUNK_BYTES, bytes.length - offset));
      output.writeBlock(block);
    }
    output.flush();
  }

  byte[] receiveMessage() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int length = receiveBlock().readInt(); bytes.size() < length; ) {
      ByteReader chunk = receiveBlock().readSlice();
      bytes.write(chunk.getBytes(), chunk.getPosition(), chunk.getRemaining());
    }
    return bytes.toByteArray();
  }

  private static Socket connectSocket(InetSocketAddress address, SocketGroup sockets)
      throws IOException, InterruptedException {
    for (int delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
      Socket socket = sockets.register(new Socket());
      try {
        socket.connect(address, CONNECT_TIMEOUT_MS);
        return socket;
      } catch (ConnectException | NoRouteToHostException | SocketTimeoutException unreachable) {
        sockets.closeSocket(socket);
        Thread.sleep(delayMs);
      }
    }
  }

  static String formatPosition(int checkerIndex, int checkerCount) {
    return "index " + checkerIndex + " of " + checkerCount + " checkers";
  }

  void sendTexts(String... texts) throws IOException {
    ByteWriter block = new ByteWriter();
    for (String text : texts) {
      block.putText(text);
    }
    output.writeBlock(block);
    output.flush();
  }

  ByteReader receiveBlock() throws IOException {
    ByteReader block = input.readBlock();
    if (block == null) {
      throw new EOFException("the stream ended early");
    }
    return block;
  }
}
