package io.leglock.gateway.fix;

import io.leglock.client.LeglockClient;
import io.leglock.gateway.stream.EventLoopFeeds;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.metrics.Metrics;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.RejectLogon;
import quickfix.field.MsgSeqNum;
import quickfix.field.Password;
import quickfix.field.SenderCompID;

/**
 * Authenticates logons and finds their sessions. Each token has its own namespace of SenderCompIDs,
 * so a connection can reach only the sessions of the token that it presents. It is thread-safe.
 */
final class SessionRegistry {
  private static final int MAX_SESSIONS_PER_TOKEN = 16;

  private final Map<String, TokenSessions> sessionsByTokenHash = new HashMap<>();
  private final EventLoopFeeds feeds;
  private final FixSettings settings;
  private final LeglockClient client;
  private final Metrics metrics;

  private record SessionKey(String compId, boolean isDropCopy) {}

  private record TokenSessions(
      Grant grant, ListService lists, Map<SessionKey, FixSession> byCompId) {}

  SessionRegistry(FixSettings settings, LeglockClient client, FeedHub feedHub, Metrics metrics) {
    feeds = new EventLoopFeeds(feedHub, settings.accessPolicy());
    this.settings = settings;
    this.client = client;
    this.metrics = metrics;
  }

  synchronized FixSession attachSession(
      String logonText, FixConnection connection, Executor eventLoop) throws Exception {
    Message logon = new Message(logonText, FixEngines.getDictionary());
    String compId = logon.getHeader().getOptionalString(SenderCompID.FIELD).orElse("");
    LogonValidator.validateLogon(logon, compId);
    FixSession session = findOrCreateSession(logon, compId, connection);
    session.attachConnection(connection, eventLoop);
    return session;
  }

  private FixSession findOrCreateSession(Message logon, String compId, FixConnection connection)
      throws FieldNotFound, RejectLogon {
    String token = logon.getOptionalString(Password.FIELD).orElse("").strip();
    String tokenHash = AccessPolicy.hashToken(token);
    TokenSessions owner = authenticateToken(token, tokenHash);
    connection.admitToken(owner.grant().name());
    SessionKey key = new SessionKey(compId, DropCopy.isRequestedBy(logon));
    FixSession session = owner.byCompId().get(key);
    if (session != null) {
      return session;
    }
    // A new session would ask for the initiator's whole history, refused lists included.
    int sequence = logon.getHeader().getInt(MsgSeqNum.FIELD);
    if (sequence != 1) {
      throw new RejectLogon(
          "MsgSeqNum(34) is " + sequence + " in a new session: log on with ResetSeqNumFlag(141)=Y");
    }
    if (owner.byCompId().size() == MAX_SESSIONS_PER_TOKEN) {
      removeOldestDetachedSession(owner.byCompId().values());
    }
    session =
        new FixSession(
            compId,
            () -> isGrantCurrent(tokenHash, owner.grant()),
            owner.lists(),
            () -> new DropCopy(feeds, owner.grant(), settings.accessPolicy()),
            metrics);
    owner.byCompId().put(key, session);
    return session;
  }

  private static void removeOldestDetachedSession(Collection<FixSession> sessions)
      throws RejectLogon {
    sessions.remove(
        sessions.stream()
            .filter(session -> !session.isAttached())
            .findFirst()
            .orElseThrow(
                () -> new RejectLogon("the token already has " + sessions.size() + " sessions")));
  }

  private TokenSessions authenticateToken(String token, String tokenHash) throws RejectLogon {
    if (!settings.accessPolicy().hasLease()) {
      throw new RejectLogon(PolicySource.NO_LEASE_REASON);
    }
    Grant grant = settings.accessPolicy().getPolicy().grantsByTokenHash().get(tokenHash);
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
            new TokenSessions(
                grant,
                new ListService(
                    grant,
                    token,
                    () -> isGrantCurrent(tokenHash, grant),
                    settings,
                    client,
                    metrics),
                new LinkedHashMap<>()));
  }

  private boolean isGrantCurrent(String tokenHash, Grant grant) {
    return grant.equals(settings.accessPolicy().getPolicy().grantsByTokenHash().get(tokenHash));
  }
}
