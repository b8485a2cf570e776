package io.leglock.gateway.fix;

import io.leglock.protocol.metrics.Metrics;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.StringField;
import quickfix.UnsupportedMessageType;
import quickfix.field.BeginSeqNo;
import quickfix.field.EndSeqNo;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.RefSeqNum;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SessionRejectReason;
import quickfix.field.Text;
import quickfix.fix44.BusinessMessageReject;
import quickfix.fix44.Logon;
import quickfix.fix44.Logout;
import quickfix.fix44.Reject;
import quickfix.fix44.ResendRequest;

/**
 * A QuickFIX/J session, which outlives its connections. It runs on the event loop of its latest
 * connection, and stores the reports that it cannot deliver. A task can still be queued on an
 * earlier connection's event loop, so whatever assigns a sequence number is synchronized.
 */
final class FixSession extends ApplicationAdapter {
  private static final int MAX_OUT_OF_SEQUENCE_BYTES = 1 << 20;

  private final ResendStore store = new ResendStore();
  private final Session engine;
  private final SessionOutput output;
  private final Supplier<DropCopy> createDropCopy;
  private final BooleanSupplier isAuthorized;
  private final ListService lists;
  private final Metrics metrics;

  private volatile Executor eventLoop = Runnable::run;
  private volatile @Nullable FixConnection connection;
  private OrderTags orderTags = new OrderTags(new Message());
  private ReplyRoute sessionRoute = ReplyRoute.NONE;
  private @Nullable DropCopy dropCopy;
  private int highestReceivedSequence;
  private int outOfSequenceBytes;
  private long lastArrivalNs;

  /** The arrival times of the messages that wait behind a gap. */
  private final Map<Integer, Long> queuedArrivalNsBySequence = new HashMap<>();

  FixSession(
      String compId,
      BooleanSupplier isAuthorized,
      ListService lists,
      Supplier<DropCopy> createDropCopy,
      Metrics metrics) {
    this.createDropCopy = createDropCopy;
    this.isAuthorized = isAuthorized;
    this.lists = lists;
    this.metrics = metrics;
    output = new SessionOutput(store, compId);
    engine = FixEngines.createEngine(compId, this, store);
  }

  /** Estimates the memory of the parsed messages that wait behind a gap. */
  long getQueuedBytes() {
    return 16L * outOfSequenceBytes;
  }

  synchronized boolean isDropCopy() {
    return dropCopy != null;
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
    output.setConnection(newConnection);
    engine.setResponder(output);
  }

  synchronized void detachConnection() throws IOException {
    if (dropCopy != null) {
      dropCopy.closeStream();
    }
    engine.disconnect("the connection closed", false);
    output.setConnection(null);
    connection = null;
  }

  /** Any exception closes the connection. */
  synchronized void receiveMessage(String text, long arrivalNs) throws Exception {
    requireAuthorized();
    lastArrivalNs = arrivalNs;
    Message message;
    try {
      message = MessageUtils.parse(engine, OrderText.moveLegSymbolsFirst(text));
    } catch (InvalidMessage e) {
      if (!engine.isLoggedOn()) {
        throw e;
      }
      message = UnparsableMessage.createSubstitute(text, e);
      if (message == null) {
        // FIX ignores a garbled message: the gap that it leaves causes a ResendRequest.
        metrics.countEvent("fix_garbled_message");
        return;
      }
    }
    if (message instanceof Logon && engine.isLoggedOn()) {
      LogonValidator.validateLogon(message, engine.getSessionID().getTargetCompID());
    }
    if (message.getHeader().isSetField(MsgSeqNum.FIELD)) {
      limitOutOfSequenceQueue(message.getHeader().getInt(MsgSeqNum.FIELD), text.length());
    }
    boolean wasResending = output.isResending();
    int nextSequence = store.getNextSenderMsgSeqNum();
    engine.next(message);
    if (!engine.isLoggedOn()) {
      engine.disconnect("the session is not logged on", false);
    } else if (message instanceof Logon) {
      applyNextExpectedSequence(message, nextSequence);
    }
    if (!wasResending && output.isResending() && connection != null) {
      connection.sendBacklog();
    }
  }

  /** Sends a part of a resend or of a drop copy, and returns whether more may follow at once. */
  synchronized boolean sendBacklogStep() {
    if (output.isResending()) {
      output.sendResendStep(sessionRoute, dropCopy);
      return true;
    }
    DropCopy source = dropCopy;
    FixConnection current = connection;
    if (source == null || current == null || !engine.isLoggedOn()) {
      return false;
    }
    sendReplies(source.pollReports(store.getNextSenderMsgSeqNum(), current), sessionRoute);
    return source.hasWork();
  }

  synchronized void runTimers() throws IOException, RejectLogon {
    requireAuthorized();
    engine.next();
  }

  synchronized void sendLogout(String reason) {
    Message logout = new Logout();
    logout.setString(Text.FIELD, ReplyTexts.sanitizeText(reason));
    engine.send(logout);
  }

  @Override
  public void fromAdmin(Message message, SessionID id) throws FieldNotFound, IncorrectTagValue {
    if (message instanceof UnparsableMessage unparsable) {
      sendReject(message, unparsable.reason);
    } else if (message instanceof ResendRequest) {
      output.startResend(message.getInt(BeginSeqNo.FIELD), message.getInt(EndSeqNo.FIELD));
    } else if (message instanceof Logon) {
      // In a stock acceptor the socket handler sets this. Without it, no timer runs.
      engine.setHeartBeatInterval(message.getInt(HeartBtInt.FIELD));
      sessionRoute = ReplyRoute.ofRequest(new FixFields(message.getHeader()));
      orderTags = new OrderTags(message);
      FixFields body = new FixFields(message);
      if (dropCopy != null || DropCopy.isRequestedBy(message)) {
        if (dropCopy != null) {
          dropCopy.closeStream();
        }
        if (dropCopy == null || body.hasFlag(ResetSeqNumFlag.FIELD)) {
          dropCopy = createDropCopy.get();
        }
        String cursor = body.findValue(DropCopy.CURSOR_FIELD).orElse(null);
        if (cursor != null) {
          // A stored report can have a later cursor, beyond fills that the consumer has discarded.
          store.clearMessages();
        }
        dropCopy.applyLogon(cursor);
      }
    }
  }

  @Override
  public void toAdmin(Message message, SessionID id) {
    for (StringField field : sessionRoute.fields()) {
      if (!message.getHeader().isSetField(field)) {
        message.getHeader().setField(field);
      }
    }
  }

  @Override
  public void fromApp(Message request, SessionID id)
      throws FieldNotFound, IncorrectTagValue, UnsupportedMessageType {
    if (request instanceof BusinessMessageReject) {
      return; // Rejecting a rejection could loop forever.
    } else if (dropCopy != null) {
      throw new UnsupportedMessageType();
    }
    String dataFieldError = OrderText.findDataFieldError(request);
    if (dataFieldError != null) {
      sendReject(request, dataFieldError);
      return;
    }
    FixFields header = new FixFields(request.getHeader());
    ReplyRoute route = ReplyRoute.ofRequest(header);
    long arrivalNs =
        queuedArrivalNsBySequence.getOrDefault(
            request.getHeader().getInt(MsgSeqNum.FIELD), lastArrivalNs);
    CompletableFuture<List<OutgoingMessage>> replies =
        switch (header.readText(MsgType.FIELD)) {
          case MsgType.ORDER_LIST, MsgType.NEW_ORDER_MULTILEG ->
              lists.submitList(request, header, orderTags, arrivalNs, this::runOnEventLoop);
          case MsgType.LIST_STATUS_REQUEST, MsgType.LIST_CANCEL_REQUEST ->
              lists.readStatus(request, this::runOnEventLoop);
          default -> throw new UnsupportedMessageType();
        };
    var unused =
        replies.whenComplete(
            (messages, failure) -> {
              if (failure == null) {
                sendReplies(messages, route);
              } else {
                metrics.countEvent("fix_internal_error");
                sendLogout("the result of a request is unknown: " + failure);
              }
            });
  }

  private void sendReject(Message request, String reason) throws FieldNotFound {
    Message reject = new Reject(new RefSeqNum(request.getHeader().getInt(MsgSeqNum.FIELD)));
    reject.setInt(SessionRejectReason.FIELD, SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE);
    reject.setString(Text.FIELD, ReplyTexts.sanitizeText(reason));
    engine.send(reject);
  }

  private synchronized void sendReplies(List<OutgoingMessage> replies, ReplyRoute route) {
    output.sendReplies(replies, route, engine.isLoggedOn());
  }

  /** An initiator that sends NextExpectedMsgSeqNum(789) sends no ResendRequest after its Logon. */
  private void applyNextExpectedSequence(Message logon, int replySequence)
      throws FieldNotFound, RejectLogon {
    FixFields body = new FixFields(logon);
    if (body.hasTag(NextExpectedMsgSeqNum.FIELD) && !body.hasFlag(ResetSeqNumFlag.FIELD)) {
      int expected = logon.getInt(NextExpectedMsgSeqNum.FIELD);
      if (expected > replySequence) {
        throw new RejectLogon(
            "NextExpectedMsgSeqNum(789) is " + expected + ": expected at most " + replySequence);
      } else if (expected < replySequence) {
        output.startResend(expected, replySequence);
      }
    }
  }

  /** A write from an earlier connection's event loop could be overtaken, so a task moves on. */
  @SuppressWarnings("ReferenceEquality")
  private void runOnEventLoop(Runnable task) {
    Executor scheduledLoop = eventLoop;
    scheduledLoop.execute(
        () -> {
          synchronized (this) {
            if (scheduledLoop == eventLoop) {
              task.run();
            } else {
              runOnEventLoop(task);
            }
          }
        });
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
      queuedArrivalNsBySequence.clear();
    }
    highestReceivedSequence = Math.max(highestReceivedSequence, sequence);
    if (sequence > expectedSequence) {
      outOfSequenceBytes += byteCount;
      queuedArrivalNsBySequence.put(sequence, lastArrivalNs);
    } else {
      queuedArrivalNsBySequence.remove(sequence);
    }
    if (outOfSequenceBytes > MAX_OUT_OF_SEQUENCE_BYTES) {
      throw new IOException(
          outOfSequenceBytes + " bytes wait for the missing MsgSeqNum(34) " + expectedSequence);
    }
  }
}
