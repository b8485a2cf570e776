package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The origin of a submission.
 *
 * @param callId the same in every attempt of one call of the client library, which can therefore
 *     tell its own outcome from that of an earlier submission
 */
public record Submitter(String tokenName, int callId, OrderDetails details) implements Encodable {
  /** The submitter of a group that release 0.1.0 began, or that was rebuilt from ledgers. */
  public static final Submitter UNKNOWN = new Submitter("", 0);

  public static final int MAX_NAME_LENGTH = 64;

  /** The largest {@code callId}, which takes four bytes. */
  public static final int MAX_CALL_ID = (1 << 28) - 1;

  /** Set in the encoded {@code callId}, which is otherwise an int, if {@code details} follow. */
  private static final long DETAILS_FLAG = 1L << 31;

  public Submitter(String tokenName, int callId) {
    this(tokenName, callId, OrderDetails.NONE);
  }

  /** Marks a group that was rebuilt with only the legs whose indexes are in {@code legMask}. */
  public static Submitter ofPartialGroup(int legMask) {
    return new Submitter("", legMask);
  }

  boolean hasLostLegs() {
    return tokenName.isEmpty() && callId != 0;
  }

  /** Returns the leg count of a {@linkplain #ofPartialGroup partial group}. */
  public int getStoredLegCount() {
    return Integer.bitCount(callId);
  }

  /** Returns the index that a stored leg had in the submission, by which its venue knows it. */
  public int toSubmittedLegIndex(int storedIndex) {
    if (!hasLostLegs()) {
      return storedIndex;
    }
    int legMask = callId;
    for (int index = 0; index < storedIndex; index++) {
      legMask &= legMask - 1;
    }
    return Integer.numberOfTrailingZeros(legMask);
  }

  @Override
  public void encode(Encoder out) {
    writeFields(out, tokenName, callId, details.isEmpty() ? null : details);
  }

  /** {@code details} is null if they are empty. */
  public static void writeFields(
      Encoder out, String tokenName, int callId, @Nullable Encodable details) {
    if (details == null) {
      out.writeString(tokenName).writeInt(callId);
    } else {
      out.writeString(tokenName).writeLong(callId | DETAILS_FLAG).write(details);
    }
  }

  public static Submitter decode(Decoder in) {
    String tokenName = in.readString();
    long code = in.readLong();
    if (code < 0 || code >= 2 * DETAILS_FLAG) {
      throw new MalformedDataException("callId " + code + " does not fit in 32 bits");
    }
    return new Submitter(
        tokenName,
        (int) (code & ~DETAILS_FLAG),
        code < DETAILS_FLAG ? OrderDetails.NONE : OrderDetails.decode(in));
  }
}
