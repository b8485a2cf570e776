package io.leglock.protocol.message.client;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.OrderDetailsView;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * A reusable {@link Submit}, valid until the bytes that it wraps change. The setters change only
 * the view, which a gateway then forwards.
 *
 * <pre>
 * requestId:i64  startDeadlineNs:i64  callId:i32  flags:i32  {@link GroupView}
 * tokenName:string  {@link OrderDetails}, if they are flagged
 * </pre>
 */
public final class SubmitView implements ClientRequest {
  private static final int START_DEADLINE_NS = 8;
  private static final int CALL_ID = 16;
  private static final int FLAGS = 20;
  private static final int HEADER_BYTES = 24;
  private static final int NEEDS_OUTCOME_FLAG = 1;
  private static final int DETAILS_FLAG = 2;

  private final GroupView group = new GroupView();
  private final OrderDetailsView details = new OrderDetailsView();
  private long requestId;
  private long startDeadlineNs;
  private int callId;
  private boolean needsOutcome;
  private String tokenName = "";

  /** Returns {@code submit} if it is a view, and otherwise a copy. Its type must be SUBMIT. */
  public static SubmitView of(Message submit) {
    return submit instanceof SubmitView view
        ? view
        : new SubmitView().wrap(new Decoder(new Encoder().write(submit).toByteArray()));
  }

  /** Consumes and validates the fields of a SUBMIT, so that no accessor throws. */
  public SubmitView wrap(Decoder in) {
    byte[] buffer = in.getBuffer();
    int offset = in.skipBytes(HEADER_BYTES);
    requestId = LittleEndian.getLong(buffer, offset);
    startDeadlineNs = LittleEndian.getLong(buffer, offset + START_DEADLINE_NS);
    callId = LittleEndian.getInt(buffer, offset + CALL_ID);
    int flags = LittleEndian.getInt(buffer, offset + FLAGS);
    if (callId < 0 || (flags & ~(NEEDS_OUTCOME_FLAG | DETAILS_FLAG)) != 0) {
      throw new MalformedDataException(
          "SUBMIT has callId "
              + callId
              + " and flags "
              + flags
              + ": expected 0 or more, and 0 to 3");
    }
    needsOutcome = (flags & NEEDS_OUTCOME_FLAG) != 0;
    group.wrap(in);
    int nameLength = in.readInt();
    tokenName = TokenNames.decodeName(buffer, in.skipBytes(nameLength), nameLength);
    if ((flags & DETAILS_FLAG) == 0) {
      details.clear();
    } else {
      details.wrap(in);
    }
    return this;
  }

  /** Returns a view with its own copy of the bytes, which the caller may retain. */
  public SubmitView copy() {
    SubmitView copy = new SubmitView().setRequestId(requestId).setStartDeadlineNs(startDeadlineNs);
    copy.group.wrap(group.toByteArray(), 0);
    copy.callId = callId;
    copy.needsOutcome = needsOutcome;
    copy.tokenName = tokenName;
    copy.details.copyFrom(details);
    return copy;
  }

  @Override
  public MessageType getType() {
    return MessageType.SUBMIT;
  }

  @Override
  public long requestId() {
    return requestId;
  }

  public SubmitView setRequestId(long newRequestId) {
    requestId = newRequestId;
    return this;
  }

  public GroupView getGroup() {
    return group;
  }

  public long getStartDeadlineNs() {
    return startDeadlineNs;
  }

  public SubmitView setStartDeadlineNs(long deadlineNs) {
    startDeadlineNs = deadlineNs;
    return this;
  }

  public boolean needsOutcome() {
    return needsOutcome;
  }

  public SubmitView setNeedsOutcome(boolean isNeeded) {
    needsOutcome = isNeeded;
    return this;
  }

  public String getTokenName() {
    return tokenName;
  }

  /** Also removes the details of FIX, which only a gateway may state. The tag stays. */
  public SubmitView setTokenName(String name) {
    tokenName = name;
    details.removeFixFields();
    return this;
  }

  /** Returns the details without the tag, which no rule reads. */
  public OrderDetails getDetails() {
    return details.getFixFields();
  }

  public boolean hasSameSubmitter(SubmitView other) {
    return callId == other.callId
        && tokenName.equals(other.tokenName)
        && details.toRecord().equals(other.details.toRecord());
  }

  /** Writes what {@link Submitter#encode} would. */
  public void encodeSubmitter(Encoder out) {
    Submitter.writeFields(out, tokenName, callId, findDetails());
  }

  private @Nullable Encodable findDetails() {
    return details.isEmpty() ? null : details;
  }

  @Override
  public void encode(Encoder out) {
    writeHeader(out, requestId, startDeadlineNs, callId, needsOutcome, findDetails());
    out.writeRaw(group.getBuffer(), group.getOffset(), group.getByteCount());
    writeTrailer(out, tokenName, findDetails());
  }

  static void writeHeader(
      Encoder out,
      long requestId,
      long startDeadlineNs,
      int callId,
      boolean needsOutcome,
      @Nullable Encodable details) {
    int flags = (needsOutcome ? NEEDS_OUTCOME_FLAG : 0) | (details == null ? 0 : DETAILS_FLAG);
    out.writeFixedLong(requestId)
        .writeFixedLong(startDeadlineNs)
        .writeFixedLong(LittleEndian.packInts(callId, flags));
  }

  static void writeTrailer(Encoder out, String tokenName, @Nullable Encodable details) {
    out.writeString(tokenName);
    if (details != null) {
      out.write(details);
    }
  }

  @Override
  public Submit toRecord() {
    return new Submit(
        requestId,
        group.toGroup(),
        startDeadlineNs,
        needsOutcome,
        new Submitter(tokenName, callId, details.toRecord()));
  }

  @Override
  public String toString() {
    return toRecord().toString();
  }
}
