package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageFraming;
import io.leglock.protocol.message.MessageReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A blocking socket that builds frames without the transport's writer, and can misbehave. */
final class RawPeer implements AutoCloseable {
  private final Socket socket;

  RawPeer(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(TestHosts.TIMEOUT_MS);
    socket.setTcpNoDelay(true);
  }

  static RawPeer connectTo(Endpoint endpoint) throws IOException {
    return new RawPeer(new Socket(InetAddress.getLoopbackAddress(), endpoint.port()));
  }

  static RawPeer connectAs(Address self, Endpoint endpoint) throws IOException {
    RawPeer peer = connectTo(endpoint);
    peer.exchangeHandshakes(self);
    return peer;
  }

  static byte[] encodeFrame(FrameKind kind, Encodable body) {
    byte[] payload = new Encoder().writeEnum(kind).write(body).toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return ByteBuffer.allocate(8 + payload.length)
        .putInt(payload.length)
        .putInt((int) checksum.getValue())
        .put(payload)
        .array();
  }

  static Handshake createHandshake(String clusterId, Address self) {
    return new Handshake(clusterId, LinkRole.of(self.role()), self, RecoveryFence.Times.NONE);
  }

  void exchangeHandshakes(Address self) throws IOException {
    writeBytes(encodeFrame(FrameKind.HANDSHAKE, createHandshake(TestHosts.CLUSTER_ID, self)));
    readUntilFrame(FrameKind.HANDSHAKE);
  }

  void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void writeMessage(Message message) throws IOException {
    writeBytes(encodeFrame(FrameKind.MESSAGES, out -> MessageFraming.writeMessage(message, out)));
  }

  Message readMessage() throws IOException {
    return new MessageFraming()
        .readMessage(readUntilFrame(FrameKind.MESSAGES), MessageReader.RECORDS);
  }

  String readError() throws IOException {
    return readUntilFrame(FrameKind.ERROR).readString();
  }

  Decoder readUntilFrame(FrameKind expectedKind) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      int length = input.readInt();
      input.readInt();
      Decoder payload = new Decoder(input.readNBytes(length));
      if (FrameKind.decode(payload) == expectedKind) {
        return payload;
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
