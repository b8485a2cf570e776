package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.CreditQuery;
import io.leglock.protocol.message.client.CreditReply;
import io.leglock.protocol.message.client.FeedAck;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedPush;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedSubscribe;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.IdLookup;
import io.leglock.protocol.message.client.IdLookupReply;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.MarketTableQuery;
import io.leglock.protocol.message.client.MarketTableReply;
import io.leglock.protocol.message.client.PositionQuery;
import io.leglock.protocol.message.client.PositionReply;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.RefusalQuery;
import io.leglock.protocol.message.client.RefusalReply;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.VenueStateQuery;
import io.leglock.protocol.message.client.VenueStateReply;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.message.path.PathEcho;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.path.PathQuery;
import io.leglock.protocol.message.path.PathReport;
import io.leglock.protocol.message.path.TunnelReply;
import io.leglock.protocol.message.path.TunnelRequest;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.message.replica.CreditReport;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.VenueTiming;
import org.jspecify.annotations.Nullable;

/**
 * Every message: its wire code, the wire version that introduced it, and its decoder. A released
 * code keeps its fields and is never reused, so a changed message is a new type.
 */
public enum MessageType {
  RESERVE(0, 7, Reserve::decode),
  VOTE(1, 7, Vote::decode),
  CONFIRM(2, 7, Confirm::decode),
  RELEASE(3, 7, Release::decode),
  EXECUTION(4, 7, Execution::decode),
  INQUIRY(5, 7, Inquiry::decode),
  PREPARE(6, 7, Prepare::decode),
  ACCEPT(7, 7, Accept::decode),
  BALLOT_REPLY(8, 7, BallotReply::decode),
  RESOLVED(9, 7, Resolved::decode),
  FORGOTTEN(10, 7, Forgotten::decode),
  THROTTLED(11, 7, Throttled::decode),
  LOGON(12, 7, Logon::decode),
  LOGON_REPLY(13, 7, LogonReply::decode),
  REPLAY_REQUEST(14, 7, ReplayRequest::decode),
  REPLAY_PAGE(15, 7, ReplayPage::decode),
  CONSENSUS_MESSAGE(16, 7, ConsensusMessage::decode),
  ARCHIVE_REQUEST(17, 7, ArchiveRequest::decode),
  ARCHIVE_PAGE(18, 7, ArchivePage::decode),
  HELLO(19, 7, Hello::decode),
  WELCOME(20, 7, Welcome::decode),
  SUBMIT(21, 7, Submit::decode),
  SUBMIT_REPLY(22, 7, SubmitReply::decode),
  STATUS_QUERY(23, 7, StatusQuery::decode),
  STATUS_REPLY(24, 7, StatusReply::decode),
  FEED_QUERY(25, 7, FeedQuery::decode),
  FEED_PAGE(26, 7, FeedPage::decode),
  HALT_REQUEST(27, 7, HaltRequest::decode),
  HALT_REPLY(28, 7, HaltReply::decode),
  REDIRECT(29, 7, Redirect::decode),
  REJECTION(30, 7, Rejection::decode),
  LEADER_NOTICE(31, 7, LeaderNotice::decode),
  SESSION_MESSAGE(32, 7, SessionMessage::decode),
  RELAY(33, 7, Relay::decode),
  PEER_HEARTBEAT(34, 7, PeerHeartbeat::decode),
  RATE_PERMIT_REQUEST(35, 7, RatePermitRequest::decode),
  RATE_PERMIT_REPLY(36, 7, RatePermitReply::decode),
  CREDIT_REPORT(115, 7, CreditReport::decode),
  CREDIT_QUERY(116, 7, CreditQuery::decode),
  CREDIT_REPLY(117, 7, CreditReply::decode),
  CONFIG_MESSAGE(37, 7, ConfigMessage::decode),
  INTENT_REQUEST(38, 7, IntentRequest::decode),
  INTENT_REPORT(39, 7, IntentReport::decode),
  VENUE_TIMING(40, 7, VenueTiming::decode),
  LEADER_TIMING(41, 7, LeaderTiming::decode),
  TRADE_DATE_REQUEST(42, 7, TradeDateRequest::decode),
  TRADE_DATE_REPLY(43, 7, TradeDateReply::decode),
  MARKET_TABLE_QUERY(44, 7, MarketTableQuery::decode),
  MARKET_TABLE_REPLY(45, 7, MarketTableReply::decode),
  RECOVERY_REQUEST(46, 7, RecoveryRequest::decode),
  RECOVERY_REPLY(47, 7, RecoveryReply::decode),
  WAIVER_REQUEST(48, 7, WaiverRequest::decode),
  WAIVER_REPLY(49, 7, WaiverReply::decode),
  FORWARDED_REQUEST(50, 7, ForwardedRequest::decode),
  REFUSAL_QUERY(110, 7, RefusalQuery::decode),
  REFUSAL_REPLY(111, 7, RefusalReply::decode),
  VENUE_STATE_QUERY(112, 7, VenueStateQuery::decode),
  VENUE_STATE_REPLY(113, 7, VenueStateReply::decode),
  WITNESS_QUERY(55, 7, WitnessQuery::decode),
  PATH_PROBE(90, 7, PathProbe::decode),
  PATH_ECHO(91, 7, PathEcho::decode),
  PATH_QUERY(92, 7, PathQuery::decode),
  PATH_REPORT(93, 7, PathReport::decode),
  TUNNEL_REQUEST(94, 7, TunnelRequest::decode),
  TUNNEL_REPLY(95, 7, TunnelReply::decode),
  FEED_TAIL_QUERY(60, 7, FeedTailQuery::decode),
  FEED_TAIL_PAGE(61, 7, FeedTailPage::decode),
  FEED_MARK(62, 7, FeedMark::decode),
  FEED_SUBSCRIBE(63, 7, FeedSubscribe::decode),
  FEED_PUSH(64, 7, FeedPush::decode),
  FEED_ACK(65, 7, FeedAck::decode),
  POSITION_QUERY(100, 7, PositionQuery::decode),
  POSITION_REPLY(101, 7, PositionReply::decode),
  ID_LOOKUP(102, 7, IdLookup::decode),
  ID_LOOKUP_REPLY(103, 7, IdLookupReply::decode),
  INTAKE_NOTICE(104, 7, IntakeNotice::decode);

  /** A code is a varint of one byte. */
  private static final @Nullable MessageType[] TYPES_BY_CODE = new MessageType[128];

  static {
    for (MessageType type : values()) {
      if (TYPES_BY_CODE[type.code] != null) {
        throw new IllegalStateException(type + " has the code of " + TYPES_BY_CODE[type.code]);
      }
      TYPES_BY_CODE[type.code] = type;
    }
  }

  private final int code;
  private final int firstVersion;

  @SuppressWarnings("ImmutableEnumChecker") // Each decoder is a static method.
  private final MessageDecoder decoder;

  MessageType(int code, int firstVersion, MessageDecoder decoder) {
    this.code = code;
    this.firstVersion = firstVersion;
    this.decoder = decoder;
  }

  int getCode() {
    return code;
  }

  /** Returns the lowest wire version of a connection that may carry this type. */
  public int getFirstVersion() {
    return firstVersion;
  }

  /** Writes the code and the fields. {@link MessageFraming} adds the length. */
  public static void encodeMessage(Message message, Encoder out) {
    out.writeInt(message.getType().code).write(message);
  }

  public static byte[] toByteArray(Message message) {
    Encoder out = new Encoder();
    encodeMessage(message, out);
    return out.toByteArray();
  }

  /** Returns an immutable record. {@link MessageReader} decodes for actors. */
  public static Message decodeMessage(Decoder in) {
    return decode(in).decodeRecord(in);
  }

  public static MessageType decode(Decoder in) {
    int code = in.readInt();
    MessageType type = code < TYPES_BY_CODE.length ? TYPES_BY_CODE[code] : null;
    if (type == null) {
      throw new MalformedDataException("unknown MessageType code " + code);
    }
    return type;
  }

  public Message decodeRecord(Decoder in) {
    return decoder.decode(in);
  }

  public MalformedDataException createBodyError(MessageType bodyType) {
    return new MalformedDataException(this + " cannot contain " + bodyType);
  }

  /** Not a {@code Function}, whose result would need a cast; see {@link Message#asShardMessage}. */
  private interface MessageDecoder {
    Message decode(Decoder in);
  }
}
