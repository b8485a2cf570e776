package io.leglock.gateway.fix;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.metrics.Metrics;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import quickfix.ConfigError;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.SessionID;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.Password;
import quickfix.field.SenderCompID;
import quickfix.field.TargetCompID;

/**
 * Authenticates logons and finds their sessions. Each token has its own namespace of SenderCompIDs,
 * so a connection can reach only the sessions of the token that it presents. It is thread-safe.
 */
final class SessionRegistry {
  private static final int MAX_SESSIONS_PER_TOKEN = 16;
  private static final int MAX_HEARTBEAT_SECONDS = 300;

  private final Map<String, TokenSessions> sessionsByTokenHash = new HashMap<>();
  private final FixSettings settings;
  private final LeglockClient client;
  private final Metrics metrics;

  private record TokenSessions(Grant grant, ListService lists, Map<String, FixSession> byCompId) {}

  SessionRegistry(FixSettings settings, LeglockClient client, Metrics metrics) {
    this.settings = settings;
    this.client = client;
    this.metrics = metrics;
  }

  synchronized FixSession attachSession(
      String logonText, FixConnection connection, Executor eventLoop)
      throws RejectLogon, InvalidMessage, ConfigError {
    try {
      Message logon = new Message(logonText);
      validateLogon(logon);
      FixSession session = findOrCreateSession(logon);
      session.attachConnection(connection, eventLoop);
      return session;
    } catch (FieldNotFound e) {
      throw new RejectLogon("the Logon lacks tag " + e.field);
    }
  }

  private static void validateLogon(Message logon) throws FieldNotFound, RejectLogon {
    Message.Header header = logon.getHeader();
    if (!header.getString(MsgType.FIELD).equals(MsgType.LOGON)) {
      throw new RejectLogon("expected a Logon as the first message");
    }
    String target = header.getString(TargetCompID.FIELD);
    if (!target.equals(FixGateway.COMP_ID)) {
      throw new RejectLogon("TargetCompID(56) is " + target + ": expected " + FixGateway.COMP_ID);
    }
    if (!header.getString(SenderCompID.FIELD).matches("[ -~]{1,64}")) {
      throw new RejectLogon("SenderCompID(49) must be 1 to 64 printable ASCII characters");
    }
    int heartbeatSeconds = logon.getInt(HeartBtInt.FIELD);
    if (heartbeatSeconds < 1 || heartbeatSeconds > MAX_HEARTBEAT_SECONDS) {
      throw new RejectLogon(
          "HeartBtInt(108) " + heartbeatSeconds + " is outside 1 to " + MAX_HEARTBEAT_SECONDS);
    }
  }

  private FixSession findOrCreateSession(Message logon)
      throws FieldNotFound, RejectLogon, ConfigError {
    String tokenHash =
        AccessPolicy.hashToken(logon.getOptionalString(Password.FIELD).orElse("").strip());
    TokenSessions owner = authenticateToken(tokenHash);
    String compId = logon.getHeader().getString(SenderCompID.FIELD);
    FixSession session = owner.byCompId().get(compId);
    if (session != null) {
      return session;
    }
    // A new session would ask for the initiator's whole history, refused lists included.
    int sequence = logon.getHeader().getInt(MsgSeqNum.FIELD);
    if (sequence != 1) {
      throw new RejectLogon(
          "MsgSeqNum(34) is " + sequence + " in a new session: log on with ResetSeqNumFlag(141)=Y");
    }
    if (owner.byCompId().size() == MAX_SESSIONS_PER_TOKEN
        && !owner.byCompId().values().removeIf(other -> !other.isAttached())) {
      throw new RejectLogon("the token already has " + MAX_SESSIONS_PER_TOKEN + " sessions");
    }
    SessionID id =
        new SessionID(
            FixVersions.BEGINSTRING_FIX44, FixGateway.COMP_ID, compId, owner.grant().name());
    session =
        new FixSession(id, () -> isGrantCurrent(tokenHash, owner.grant()), owner.lists(), metrics);
    owner.byCompId().put(compId, session);
    return session;
  }

  private TokenSessions authenticateToken(String tokenHash) throws RejectLogon {
    Grant grant = settings.accessPolicy().get().grantsByTokenHash().get(tokenHash);
    if (grant == null) {
      throw new RejectLogon("Password(554) is not a token of this cluster");
    }
    // Reports that were stored under an earlier grant must not be resent under a narrower one.
    sessionsByTokenHash
        .entrySet()
        .removeIf(entry -> !isGrantCurrent(entry.getKey(), entry.getValue().grant()));
    return sessionsByTokenHash.computeIfAbsent(
        tokenHash,
        unused ->
            new TokenSessions(grant, new ListService(grant, settings, client), new HashMap<>()));
  }

  private boolean isGrantCurrent(String tokenHash, Grant grant) {
    return grant.equals(settings.accessPolicy().get().grantsByTokenHash().get(tokenHash));
  }
}
