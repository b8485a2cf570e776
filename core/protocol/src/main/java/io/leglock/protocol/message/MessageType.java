package io.leglock.protocol.message;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.LeaderTiming;
import io.leglock.protocol.message.client.MarketTableQuery;
import io.leglock.protocol.message.client.MarketTableReply;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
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
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.message.replica.ConsensusMessage;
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

/** Every message and its decoder. The ordinal is the wire code, so new types go at the end. */
public enum MessageType {
  RESERVE(Reserve::decode),
  VOTE(Vote::decode),
  CONFIRM(Confirm::decode),
  RELEASE(Release::decode),
  EXECUTION(Execution::decode),
  INQUIRY(Inquiry::decode),
  PREPARE(Prepare::decode),
  ACCEPT(Accept::decode),
  BALLOT_REPLY(BallotReply::decode),
  RESOLVED(Resolved::decode),
  FORGOTTEN(Forgotten::decode),
  THROTTLED(Throttled::decode),
  LOGON(Logon::decode),
  LOGON_REPLY(LogonReply::decode),
  REPLAY_REQUEST(ReplayRequest::decode),
  REPLAY_PAGE(ReplayPage::decode),
  CONSENSUS_MESSAGE(ConsensusMessage::decode),
  ARCHIVE_REQUEST(ArchiveRequest::decode),
  ARCHIVE_PAGE(ArchivePage::decode),
  HELLO(Hello::decode),
  WELCOME(Welcome::decode),
  SUBMIT(Submit::decode),
  SUBMIT_REPLY(SubmitReply::decode),
  STATUS_QUERY(StatusQuery::decode),
  STATUS_REPLY(StatusReply::decode),
  FEED_QUERY(FeedQuery::decode),
  FEED_PAGE(FeedPage::decode),
  HALT_REQUEST(HaltRequest::decode),
  HALT_REPLY(HaltReply::decode),
  REDIRECT(Redirect::decode),
  REJECTION(Rejection::decode),
  LEADER_NOTICE(LeaderNotice::decode),
  SESSION_MESSAGE(SessionMessage::decode),
  RELAY(Relay::decode),
  PEER_HEARTBEAT(PeerHeartbeat::decode),
  RATE_PERMIT_REQUEST(RatePermitRequest::decode),
  RATE_PERMIT_REPLY(RatePermitReply::decode),
  CONFIG_MESSAGE(ConfigMessage::decode),
  INTENT_REQUEST(IntentRequest::decode),
  INTENT_REPORT(IntentReport::decode),
  VENUE_TIMING(VenueTiming::decode),
  LEADER_TIMING(LeaderTiming::decode),
  TRADE_DATE_REQUEST(TradeDateRequest::decode),
  TRADE_DATE_REPLY(TradeDateReply::decode),
  MARKET_TABLE_QUERY(MarketTableQuery::decode),
  MARKET_TABLE_REPLY(MarketTableReply::decode),
  RECOVERY_REQUEST(RecoveryRequest::decode),
  RECOVERY_REPLY(RecoveryReply::decode),
  WAIVER_REQUEST(WaiverRequest::decode),
  WAIVER_REPLY(WaiverReply::decode);

  private static final MessageType[] VALUES = values();

  @SuppressWarnings("ImmutableEnumChecker") // Each decoder is a static method.
  private final MessageDecoder decoder;

  MessageType(MessageDecoder decoder) {
    this.decoder = decoder;
  }

  public static void encodeMessage(Message message, Encoder out) {
    out.writeEnum(message.getType()).write(message);
  }

  /** Returns an immutable record. {@link MessageReader} decodes for actors. */
  public static Message decodeMessage(Decoder in) {
    return decode(in).decodeRecord(in);
  }

  static MessageType decode(Decoder in) {
    return in.readEnum(VALUES);
  }

  Message decodeRecord(Decoder in) {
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
