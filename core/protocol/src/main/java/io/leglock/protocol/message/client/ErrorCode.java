package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/** Why a request has no result. */
public enum ErrorCode implements Encodable {
  /** A field is invalid. */
  INVALID,
  /** The token is missing or unknown. */
  UNAUTHENTICATED,
  /** The token does not cover the account or the operation. */
  FORBIDDEN,
  /** No group with this ID has begun yet. */
  NOT_FOUND,
  /** The ID was used with different legs. */
  CONFLICT,
  /** The group may have started. Ask again with the same ID. */
  UNKNOWN,
  /** Refused: the shard has no reachable leader. */
  NO_QUORUM,
  /** Refused: a queue, the log or a session budget is full. */
  OVERLOADED,
  /** Refused: a venue of the group is down, recovering or too slow. */
  VENUE_UNAVAILABLE,
  /** Refused: the start timeout passed. */
  START_TIMEOUT,
  /** Refused: the remaining disk space is kept for open groups. */
  DISK_FULL,
  /** Refused: the account exceeded its rate limit or its fair share. */
  RATE_LIMITED,
  /** Refused: the group exceeds a pre-trade limit of its account. */
  LIMIT_EXCEEDED,
  /** Refused: the kill switch is on. */
  HALTED,
  /** The shard has lost data and serves nothing. A group with this ID may have traded. */
  SHARD_STOPPED,
  /** The trade date is closed, and has no group with this ID. */
  TRADE_DATE_CLOSED,
  /** The outcomes of the trade date are deleted. A group with this ID may have traded. */
  TRADE_DATE_DROPPED,
  /** Refused: a venue, an instrument or the account is suspended, or a definition has changed. */
  NOT_TRADABLE,
  /** Refused: a venue of the group is closed, by an operator or by its schedule. */
  VENUE_CLOSED;

  private static final ErrorCode[] VALUES = values();

  /** Returns whether a valid, authorized group was refused without being started. */
  public boolean isRefusal() {
    return switch (this) {
      case INVALID,
          UNAUTHENTICATED,
          FORBIDDEN,
          NOT_FOUND,
          CONFLICT,
          UNKNOWN,
          SHARD_STOPPED,
          TRADE_DATE_CLOSED,
          TRADE_DATE_DROPPED ->
          false;
      default -> true;
    };
  }

  @Override
  public void encode(Encoder out) {
    out.writeEnum(this);
  }

  public static ErrorCode decode(Decoder in) {
    return in.readEnum(VALUES);
  }
}
