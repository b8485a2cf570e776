package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.MessageType;

/**
 * Reads one shard's replicated kill switches, or sets that of {@code halt.account()}.
 *
 * @param issuedNs a lower bound, on the receiver's clock, on when the caller asked
 * @param author the token name of a gateway's caller, or empty for the sender's own
 */
public record HaltRequest(
    long requestId, int shard, Action action, Halt halt, long issuedNs, String author)
    implements ClientRequest {
  /** What to do. Each "off" says which halt it lifts, and leaves a later one in force. */
  public enum Action {
    READ,
    /**
     * Turns the switch on, with a new ID. {@code halt.haltId()} is a random call ID of at least
     * 2^62, which all attempts of one call share, or 0 for no deduplication.
     */
    ON,
    /** Turns the switch on, with at least the ID of {@code halt}, which another shard assigned. */
    ON_WITH_ID,
    /** Lifts a halt whose ID is at most that of {@code halt}. */
    OFF_BY_ID,
    /** Lifts a halt from before {@code issuedNs}. */
    OFF_BY_TIME,
    READ_HISTORY;

    public boolean isRead() {
      return this == READ || this == READ_HISTORY;
    }
  }

  /** Throws {@link InvalidGroupException} for an unknown account or an oversized author. */
  public void validateFields(Markets markets) {
    if (author.length() > Submitter.MAX_NAME_LENGTH) {
      throw new InvalidGroupException(
          "the length of author %d is outside 0 to %d"
              .formatted(author.length(), Submitter.MAX_NAME_LENGTH));
    }
    int account = halt.account();
    int accountCount = markets.getCatalog().accountCount();
    if (account >= accountCount
        && markets.getAccounts().findEntry(account - Catalog.FIRST_NAMED_INDEX) == null) {
      throw new InvalidGroupException(
          "account %d is outside -1 to %d".formatted(account, accountCount - 1));
    }
  }

  public HaltRequest withAuthor(String newAuthor) {
    return new HaltRequest(requestId, shard, action, halt, issuedNs, newAuthor);
  }

  @Override
  public MessageType getType() {
    return MessageType.HALT_REQUEST;
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(requestId)
        .writeInt(shard)
        .writeEnum(action)
        .write(halt)
        .writeFixedLong(issuedNs)
        .writeString(author);
  }

  public static HaltRequest decode(Decoder in) {
    return new HaltRequest(
        in.readLong(),
        in.readInt(),
        in.readEnum(Action.values()),
        Halt.decode(in),
        in.readFixedLong(),
        in.readString());
  }
}
