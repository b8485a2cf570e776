package io.leglock.gateway.fix;

import io.leglock.protocol.metrics.Metrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Text;
import quickfix.fix44.Logon;
import quickfix.fix44.Logout;

/**
 * A QuickFIX/J session, which outlives its connections. It runs on the event loop of its latest
 * connection, and stores the reports that it cannot deliver. A reply can still run on an earlier
 * connection's event loop, so whatever assigns a sequence number is synchronized.
 */
final class FixSession extends ApplicationAdapter {
  private static final int MAX_OUT_OF_SEQUENCE_BYTES = 1 << 20;

  private final ResendStore store = new ResendStore();
  private final Session engine;
  private final BooleanSupplier isAuthorized;
  private final ListService lists;
  private final Metrics metrics;

  private volatile Executor eventLoop = Runnable::run;
  private volatile @Nullable FixConnection connection;
  private OrderTags orderTags = new OrderTags(new Message());
  private int highestReceivedSequence;
  private int outOfSequenceBytes;

  FixSession(String compId, BooleanSupplier isAuthorized, ListService lists, Metrics metrics) {
    this.isAuthorized = isAuthorized;
    this.lists = lists;
    this.metrics = metrics;
    engine = FixEngines.createEngine(compId, this, store);
  }

  String getTokenName() {
    return engine.getSessionID().getSessionQualifier();
  }

  boolean isAttached() {
    return connection != null;
  }

  synchronized void attachConnection(FixConnection newConnection, Executor connectionLoop)
      throws RejectLogon {
    if (isAttached()) {
      throw new RejectLogon("this token and SenderCompID(49) are already logged on");
    }
    eventLoop = connectionLoop;
    highestReceivedSequence = 0;
    outOfSequenceBytes = 0;
    connection = newConnection;
    engine.setResponder(newConnection);
  }

  synchronized void detachConnection() throws IOException {
    engine.disconnect("the connection closed", false);
    connection = null;
  }

  /** Any exception closes the connection. */
  synchronized void receiveMessage(String text) throws Exception {
    requireAuthorized();
    Message message;
    try {
      message = MessageUtils.parse(engine, text);
    } catch (InvalidMessage e) {
      if (!engine.isLoggedOn()) {
        throw e;
      }
      // FIX ignores a garbled message: the gap that it leaves causes a ResendRequest.
      metrics.countEvent("fix_garbled_message");
      return;
    }
    if (message instanceof Logon) {
      if (engine.isLoggedOn()) {
        LogonValidator.validateLogon(message, engine.getSessionID().getTargetCompID());
      }
      orderTags = new OrderTags(message);
    }
    limitOutOfSequenceQueue(message.getHeader().getInt(MsgSeqNum.FIELD), text.length());
    engine.next(message);
    if (!engine.isLoggedOn()) {
      engine.disconnect("the session is not logged on", false);
    }
  }

  synchronized void runTimers() throws IOException, RejectLogon {
    requireAuthorized();
    engine.next();
  }

  synchronized void sendLogout(String reason) {
    Message logout = new Logout();
    logout.setString(Text.FIELD, ListReports.sanitizeText(reason));
    engine.send(logout);
  }

  @Override
  public void fromApp(Message request, SessionID id) throws FieldNotFound, UnsupportedMessageType {
    CompletableFuture<List<OutgoingMessage>> replies =
        switch (request.getHeader().getString(MsgType.FIELD)) {
          case MsgType.ORDER_LIST -> lists.submitList(request, orderTags, this::runOnEventLoop);
          case MsgType.LIST_STATUS_REQUEST, MsgType.LIST_CANCEL_REQUEST ->
              lists.readStatus(request, this::runOnEventLoop);
          default -> throw new UnsupportedMessageType();
        };
    var unused =
        replies.whenComplete(
            (messages, failure) -> {
              if (failure == null) {
                sendReplies(messages);
              } else {
                metrics.countEvent("fix_internal_error");
                sendLogout("the result of a request is unknown: " + failure);
              }
            });
  }

  /** Numbers, stores and sends {@code replies} as the engine would. The engine resends them. */
  private synchronized void sendReplies(List<OutgoingMessage> replies) {
    String targetCompId = engine.getSessionID().getTargetCompID();
    String now = OutgoingMessage.formatCurrentTime();
    List<byte[]> messages = new ArrayList<>(replies.size());
    for (OutgoingMessage reply : replies) {
      byte[] message =
          reply.encodeBytes(FixGateway.COMP_ID, targetCompId, store.getNextSenderMsgSeqNum(), now);
      store.appendMessage(message);
      messages.add(message);
    }
    if (connection != null && engine.isLoggedOn()) {
      connection.sendMessages(messages);
    }
  }

  private void runOnEventLoop(Runnable task) {
    eventLoop.execute(task);
  }

  private void requireAuthorized() throws RejectLogon {
    if (!isAuthorized.getAsBoolean()) {
      throw new RejectLogon("the token was revoked or changed");
    }
  }

  /** The engine queues every message that follows a gap, without a limit of its own. */
  private void limitOutOfSequenceQueue(int sequence, int byteCount) throws IOException {
    int expectedSequence = engine.getExpectedTargetNum();
    if (expectedSequence > highestReceivedSequence) {
      outOfSequenceBytes = 0;
    }
    highestReceivedSequence = Math.max(highestReceivedSequence, sequence);
    outOfSequenceBytes += sequence > expectedSequence ? byteCount : 0;
    if (outOfSequenceBytes > MAX_OUT_OF_SEQUENCE_BYTES) {
      throw new IOException(
          outOfSequenceBytes + " bytes wait for the missing MsgSeqNum(34) " + expectedSequence);
    }
  }
}
