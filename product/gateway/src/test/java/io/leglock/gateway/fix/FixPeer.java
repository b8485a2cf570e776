package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import quickfix.Message;

/** An initiator without a session layer, which can send any bytes. Texts have | for SOH. */
final class FixPeer implements AutoCloseable {
  private final Socket socket = new Socket();
  private final InputStream in;
  private final String compId;

  FixPeer(int port, String compId) throws IOException {
    this.compId = compId;
    socket.setReceiveBufferSize(1 << 17);
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    in = new BufferedInputStream(socket.getInputStream());
  }

  /** Adds the CompIDs and SendingTime unless {@code fields} has them. NOW is the current time. */
  String formatMessage(String fields) {
    String body = fields + "|";
    for (String field : new String[] {"|49=" + compId, "|56=LEGLOCK", "|52=NOW"}) {
      if (!body.contains(field.substring(0, 4))) {
        body = body.replaceFirst("\\|", field + "|");
      }
    }
    body = body.replace("NOW", OutgoingMessage.formatCurrentTime());
    String text = "8=FIX.4.4|9=" + body.length() + "|" + body;
    return text + "10=%03d|".formatted(text.replace('|', '\001').chars().sum() % 256);
  }

  void sendMessage(String fields) throws IOException {
    sendText(formatMessage(fields));
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.replace('|', '\001').getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Returns the next message, which must be valid FIX 4.4, or "" at the end of the stream. */
  String readMessage() throws Exception {
    StringBuilder text = new StringBuilder();
    for (int next = in.read(); next >= 0; next = in.read()) {
      text.append((char) next);
      if (next == 1 && text.indexOf("\00110=", text.length() - 8) >= 0) {
        FixEngines.getDictionary()
            .validate(new Message(text.toString(), FixEngines.getDictionary()));
        break;
      }
    }
    return text.toString().replace('\001', '|');
  }

  boolean hasInput() throws IOException {
    return in.available() > 0;
  }

  String expectMessage(String fields) throws Exception {
    String message = readMessage();
    for (String field : fields.split("\\|", -1)) {
      assertThat(message).contains("|" + field + "|");
    }
    return message;
  }

  /** Runs steps that are separated by ";": "> FIELDS" sends, "< FIELDS" expects, and "closed". */
  void runScript(String script) throws Exception {
    for (String step : script.split("; *", -1)) {
      if (step.equals("closed")) {
        assertThat(readMessage()).isEmpty();
      } else if (step.startsWith(">")) {
        sendMessage(step.substring(2));
      } else {
        expectMessage(step.substring(2));
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
