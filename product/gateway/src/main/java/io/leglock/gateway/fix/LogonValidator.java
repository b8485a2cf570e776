package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectTagValue;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.EncryptMethod;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.ResetSeqNumFlag;
import quickfix.field.SenderCompID;
import quickfix.field.TargetCompID;
import quickfix.field.TestMessageIndicator;
import quickfix.field.Text;

/**
 * Validates a Logon on a temporary engine. QuickFIX/J applies ResetSeqNumFlag(141) before its own
 * checks, so a Logon that it rejects would erase the stored reports of a real session.
 */
final class LogonValidator extends ApplicationAdapter implements Responder {
  private static final int MAX_HEARTBEAT_SECONDS = 300;

  private String logoutText = "the Logon is invalid";

  private LogonValidator() {}

  /** Throws {@link RejectLogon} unless only a low MsgSeqNum(34) can make {@code logon} fail. */
  static void validateLogon(Message logon, String initiatorCompId) throws Exception {
    try {
      validateFields(logon);
    } catch (InvalidGroupException | IncorrectTagValue e) {
      throw new RejectLogon(e.getMessage());
    }
    LogonValidator validator = new LogonValidator();
    Session engine = FixEngines.createEngine(initiatorCompId, validator, new MemoryStore());
    engine.setResponder(validator);
    engine.next(logon);
    if (!engine.isLoggedOn()) {
      throw new RejectLogon(validator.logoutText);
    }
  }

  private static void validateFields(Message logon) throws FieldNotFound, IncorrectTagValue {
    FixFields header = new FixFields(logon.getHeader());
    FixFields body = new FixFields(logon);
    header.requireMatch(MsgType.FIELD, MsgType.LOGON, "a Logon as the first message");
    header.requireMatch(TargetCompID.FIELD, FixGateway.COMP_ID, FixGateway.COMP_ID);
    header.requireMatch(SenderCompID.FIELD, "[ -~]{1,64}", "1 to 64 printable ASCII characters");
    ReplyRoute.ofRequest(header);
    if (body.hasFlag(ResetSeqNumFlag.FIELD)) {
      header.requireMatch(MsgSeqNum.FIELD, "0*1", "1 with ResetSeqNumFlag(141)=Y");
    }
    body.requireMatch(EncryptMethod.FIELD, "0", "0");
    body.requireMatch(TestMessageIndicator.FIELD, "N?", "N, since every order is executed");
    String heartbeatRange = "1 to " + MAX_HEARTBEAT_SECONDS;
    body.requireMatch(HeartBtInt.FIELD, "0*[1-9]\\d{0,2}", heartbeatRange);
    if (logon.getInt(HeartBtInt.FIELD) > MAX_HEARTBEAT_SECONDS) {
      throw body.createError(HeartBtInt.FIELD, heartbeatRange);
    }
    body.requireMatch(
        OrderTags.IGNORED_TAGS_FIELD,
        "(\\d{1,9}([, ]+\\d{1,9}){0,255})?",
        "at most 256 tag numbers, separated by commas");
    var unused = new OrderTags(logon);
  }

  @Override
  public void toAdmin(Message message, SessionID id) {
    logoutText = message.getOptionalString(Text.FIELD).orElse(logoutText);
  }

  @Override
  public boolean send(String text) {
    return true;
  }

  @Override
  public void disconnect() {}

  @Override
  public String getRemoteAddress() {
    return "";
  }
}
