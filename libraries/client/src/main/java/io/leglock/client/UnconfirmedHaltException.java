package io.leglock.client;

import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;

/**
 * A kill switch is on at every shard, but no venue has stored evidence of it. Until one has, a
 * rollback of every node can lift it unnoticed.
 */
public final class UnconfirmedHaltException extends RequestFailedException {
  private static final long serialVersionUID = 1L;

  private final int account;
  private final long haltId;

  UnconfirmedHaltException(Halt halt) {
    super(
        ErrorCode.VENUE_UNAVAILABLE,
        "the kill switch is on with haltId %d, but unconfirmed, because no venue has stored evidence of it"
            .formatted(halt.haltId()));
    account = halt.account();
    haltId = halt.haltId();
  }

  /** Returns the argument for {@link LeglockClient#liftHalt}. */
  public Halt getHalt() {
    return new Halt(account, haltId);
  }
}
