package io.leglock.gateway.fix;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.field.GapFillFlag;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;

/**
 * What a session sends. A resend proceeds in small steps as the peer reads, where QuickFIX/J would
 * parse the whole store in one call. New messages wait in the store until the resend ends. The
 * session's lock guards every method.
 */
final class SessionOutput implements Responder {
  private static final int RESEND_STEP_BYTES = 32 << 10;
  private static final Set<String> GAP_FILLED_TYPES =
      Set.of(
          MsgType.LOGON,
          MsgType.LOGOUT,
          MsgType.HEARTBEAT,
          MsgType.TEST_REQUEST,
          MsgType.RESEND_REQUEST);

  private final ResendStore store;
  private final String compId;
  private @Nullable FixConnection connection;
  private @Nullable Resend resend;

  /** The rest of a resend. No message from {@code firstHeldSequence} on has been sent. */
  private record Resend(int nextSequence, int lastSequence, int firstHeldSequence) {}

  SessionOutput(ResendStore store, String compId) {
    this.store = store;
    this.compId = compId;
  }

  void setConnection(@Nullable FixConnection newConnection) {
    connection = newConnection;
    resend = null;
  }

  /** Numbers and stores {@code replies} as the engine would, and sends them if it can. */
  void sendReplies(List<OutgoingMessage> replies, ReplyRoute route, boolean isLoggedOn) {
    String now = OutgoingMessage.formatCurrentTime();
    List<byte[]> messages = new ArrayList<>(replies.size());
    int firstSequence = store.getNextSenderMsgSeqNum();
    for (OutgoingMessage reply : replies) {
      reply.setRoute(route);
      byte[] message =
          reply.encodeBytes(FixGateway.COMP_ID, compId, store.getNextSenderMsgSeqNum(), now);
      store.appendMessage(
          message, messages.isEmpty() ? firstSequence : firstSequence + replies.size());
      messages.add(message);
    }
    if (isLoggedOn && resend == null) {
      writeMessages(messages);
    }
  }

  /** Sends a message of the engine, which has already stored it. */
  @Override
  public boolean send(String text) {
    String type = MessageUtils.getStringField(text, MsgType.FIELD);
    if (type.equals(MsgType.LOGON) || type.equals(MsgType.LOGOUT)) {
      resend = null;
    }
    // The store shows the engine no message, so it answers each ResendRequest with a gap fill.
    if (resend == null && !type.equals(MsgType.SEQUENCE_RESET)) {
      writeMessages(List.of(text.getBytes(StandardCharsets.ISO_8859_1)));
    }
    return true;
  }

  @Override
  public void disconnect() {
    if (connection != null) {
      connection.disconnect();
    }
  }

  @Override
  public String getRemoteAddress() {
    return compId;
  }

  boolean isResending() {
    return resend != null;
  }

  /** Starts a resend, or extends the current one. A {@code lastSequence} of 0 means all. */
  void startResend(int firstSequence, int lastSequence) {
    Resend current =
        resend != null ? resend : new Resend(firstSequence, 0, store.getNextSenderMsgSeqNum());
    int lastSent = current.firstHeldSequence() - 1;
    int first = Math.max(1, Math.min(firstSequence, current.nextSequence()));
    int last =
        Math.max(
            current.lastSequence(),
            lastSequence == 0 ? lastSent : Math.min(lastSequence, lastSent));
    if (first <= last) {
      resend = new Resend(first, last, current.firstHeldSequence());
    }
  }

  /** If the store has lost a requested message, {@code dropCopy} reports its fills again. */
  void sendResendStep(ReplyRoute sessionRoute, @Nullable DropCopy dropCopy) {
    Resend current = resend;
    if (current == null) {
      return;
    }
    String now = OutgoingMessage.formatCurrentTime();
    List<byte[]> messages = new ArrayList<>();
    List<ResendStore.Entry> entries =
        store.readMessages(current.nextSequence(), current.lastSequence(), RESEND_STEP_BYTES);
    int gapStart = current.nextSequence();
    if (dropCopy != null && (entries.isEmpty() || entries.get(0).sequence() > gapStart)) {
      // The stored reports are skipped too, because their cursors lie beyond the lost fills.
      int newSequence = store.getNextSenderMsgSeqNum();
      store.clearMessages();
      dropCopy.rewindFeed(gapStart);
      resend = null;
      addGapFill(messages, gapStart, newSequence, sessionRoute, now);
      writeMessages(messages);
      return;
    }
    for (ResendStore.Entry entry : entries) {
      String text = entry.text();
      if (!GAP_FILLED_TYPES.contains(MessageUtils.getStringField(text, MsgType.FIELD))) {
        addGapFill(messages, gapStart, entry.sequence(), sessionRoute, now);
        messages.add(OutgoingMessage.encodeDuplicate(text, now));
        gapStart = entry.sequence() + 1;
      }
    }
    int nextSequence =
        1
            + (entries.isEmpty()
                ? current.lastSequence()
                : entries.get(entries.size() - 1).sequence());
    addGapFill(messages, gapStart, nextSequence, sessionRoute, now);
    if (nextSequence <= current.lastSequence()) {
      resend = new Resend(nextSequence, current.lastSequence(), current.firstHeldSequence());
    } else {
      resend = null;
      store
          .readMessages(current.firstHeldSequence(), Integer.MAX_VALUE, ResendStore.MAX_BYTES)
          .forEach(entry -> messages.add(entry.text().getBytes(StandardCharsets.ISO_8859_1)));
    }
    writeMessages(messages);
  }

  private void addGapFill(
      List<byte[]> messages, int sequence, int newSequence, ReplyRoute route, String now) {
    if (sequence < newSequence) {
      OutgoingMessage gapFill = new OutgoingMessage(MsgType.SEQUENCE_RESET);
      gapFill.setRoute(route);
      gapFill.addNumber(NewSeqNo.FIELD, newSequence);
      gapFill.addChar(GapFillFlag.FIELD, 'Y');
      byte[] original = gapFill.encodeBytes(FixGateway.COMP_ID, compId, sequence, now);
      messages.add(
          OutgoingMessage.encodeDuplicate(new String(original, StandardCharsets.ISO_8859_1), now));
    }
  }

  private void writeMessages(List<byte[]> messages) {
    if (connection != null && !messages.isEmpty()) {
      connection.sendMessages(messages);
    }
  }
}
