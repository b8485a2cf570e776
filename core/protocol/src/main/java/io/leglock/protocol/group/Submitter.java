package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;

/**
 * The origin of a submission.
 *
 * @param callId the same in every attempt of one call of the client library, which can therefore
 *     tell its own outcome from that of an earlier submission
 */
public record Submitter(String tokenName, int callId) implements Encodable {
  /** The submitter of a group that release 0.1.0 began, or that was rebuilt from ledgers. */
  public static final Submitter UNKNOWN = new Submitter("", 0);

  /** Marks a group that was rebuilt without the legs of some of its venues. */
  public static final Submitter UNKNOWN_WITH_LOST_LEGS = new Submitter("", 1);

  public static final int MAX_NAME_LENGTH = 64;

  /** The largest {@code callId}, which takes four bytes. */
  public static final int MAX_CALL_ID = (1 << 28) - 1;

  @Override
  public void encode(Encoder out) {
    out.writeString(tokenName).writeInt(callId);
  }

  public static Submitter decode(Decoder in) {
    return new Submitter(in.readString(), in.readInt());
  }
}
