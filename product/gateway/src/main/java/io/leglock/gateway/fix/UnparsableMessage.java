package io.leglock.gateway.fix;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.FieldType;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.BodyLength;
import quickfix.field.CheckSum;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.fix44.Heartbeat;

/**
 * Replaces a message that arrived intact but cannot be parsed. A resend would fail in the same way,
 * so the engine must consume its sequence number, as it does for a Heartbeat.
 */
final class UnparsableMessage extends Heartbeat {
  private static final long serialVersionUID = 1L;
  private static final int[] HEADER_TAGS = {
    BodyLength.FIELD,
    MsgSeqNum.FIELD,
    SenderCompID.FIELD,
    TargetCompID.FIELD,
    SendingTime.FIELD,
    PossDupFlag.FIELD,
    OrigSendingTime.FIELD
  };

  private static final Pattern FIELD = Pattern.compile("\001(\\d{1,9})=([^\001]*)");

  final String reason;

  private UnparsableMessage(String reason) {
    this.reason = reason;
  }

  /** Returns null if FIX counts {@code text} as garbled. */
  static @Nullable Message createSubstitute(String text, InvalidMessage error) {
    String checksum =
        "\00110=%03d\001".formatted(MessageUtils.checksum(StandardCharsets.ISO_8859_1, text, true));
    if (!text.endsWith(checksum)
        || !String.valueOf(MessageUtils.getStringField(text, MsgSeqNum.FIELD))
            .matches("\\d{1,9}")) {
      return null;
    }
    // A misplaced MsgType(35) counts as garbled, until a resend has the same defect.
    if (!text.split("\001", 4)[2].startsWith("35=") && !text.contains("\00143=Y\001")) {
      return null;
    }
    Message substitute =
        new UnparsableMessage("the message cannot be parsed: " + describeError(text, error));
    for (int tag : HEADER_TAGS) {
      String value = MessageUtils.getStringField(text, tag);
      if (value != null) {
        substitute.getHeader().setString(tag, value);
      }
    }
    substitute.getTrailer().setString(CheckSum.FIELD, "000");
    return substitute;
  }

  private static String describeError(String text, InvalidMessage error) {
    // The parser does not name the tag of an invalid count.
    for (Matcher field = FIELD.matcher(text); field.find(); ) {
      int tag = Integer.parseInt(field.group(1));
      if (FixEngines.getDictionary().getFieldType(tag) == FieldType.NUMINGROUP
          && !field.group(2).matches("\\d{1,9}")) {
        return FixFields.describeField(tag, field.group(2), "expected an integer");
      }
    }
    // It quotes the whole message, which may have a Password(554).
    return String.valueOf(error.getMessage()).replaceFirst("(?s)( in )?8=FIX.*", "");
  }
}
