package io.leglock.gateway.fix;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import quickfix.StringField;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A FIX 4.4 message whose fields are formatted in the order in which they are added. It replaces
 * QuickFIX/J's Message, a sorted map of objects, for the replies: see journal/interfaces.md.
 */
public final class OutgoingMessage {
  private static final char DELIMITER = '\001';
  private static final int TYPICAL_BODY_LENGTH = 320;
  private static final int TYPICAL_HEADER_LENGTH = 96;
  private static final int CHECKSUM_DIGIT_COUNT = 3;
  private static final String TRAILER = "10=000\001";

  private record FormattedTime(long unixTimeMs, String text) {}

  /** Threads may race to set it, because the record is immutable. */
  private static FormattedTime lastTime = new FormattedTime(Long.MIN_VALUE, "");

  private final StringBuilder body = new StringBuilder(TYPICAL_BODY_LENGTH);
  private final String type;
  private boolean isPossibleResend;
  private ReplyRoute route = ReplyRoute.NONE;

  public OutgoingMessage(String type) {
    this.type = type;
  }

  public static String formatCurrentTime() {
    return formatTime(Instant.now());
  }

  /** All reports of one log entry have the same {@code time}, so the last result is reused. */
  static String formatTime(Instant time) {
    FormattedTime formatted = lastTime;
    if (formatted.unixTimeMs() != time.toEpochMilli()) {
      formatted =
          new FormattedTime(
              time.toEpochMilli(),
              UtcTimestampConverter.convert(
                  LocalDateTime.ofInstant(time, ZoneOffset.UTC), UtcTimestampPrecision.MILLIS));
      lastTime = formatted;
    }
    return formatted.text();
  }

  public void addString(int tag, String value) {
    if (value.indexOf(DELIMITER) >= 0) {
      throw new IllegalArgumentException(
          "the value of tag " + tag + " contains the field delimiter");
    }
    body.append(tag).append('=').append(value).append(DELIMITER);
  }

  public void addNumber(int tag, long value) {
    body.append(tag).append('=').append(value).append(DELIMITER);
  }

  public void addDecimal(int tag, BigDecimal value) {
    addString(tag, value.toPlainString());
  }

  public void addChar(int tag, char value) {
    body.append(tag).append('=').append(value).append(DELIMITER);
  }

  /** Sets PossResend(97). */
  void markPossibleResend() {
    isPossibleResend = true;
  }

  void setRoute(ReplyRoute route) {
    this.route = route;
  }

  /** Returns the whole message, from BeginString(8) to CheckSum(10). */
  public byte[] encodeBytes(
      String senderCompId, String targetCompId, int sequence, String sendingTime) {
    StringBuilder header = new StringBuilder(TYPICAL_HEADER_LENGTH);
    header.append("35=").append(type).append("\00134=").append(sequence);
    header.append("\00149=").append(senderCompId).append("\00152=").append(sendingTime);
    header
        .append("\00156=")
        .append(targetCompId)
        .append(isPossibleResend ? "\00197=Y\001" : "\001");
    for (StringField field : route.fields()) {
      header.append(field.getTag()).append('=').append(field.getValue()).append(DELIMITER);
    }
    return encodeFrame(header, body);
  }

  /** Returns the whole message {@code original} with PossDupFlag(43) and OrigSendingTime(122). */
  static byte[] encodeDuplicate(String original, String sendingTime) {
    String timePrefix = "\00152=";
    int timeIndex = original.indexOf(timePrefix) + timePrefix.length();
    return encodeFrame(
        original.substring(original.indexOf("\00135=") + 1, timeIndex)
            + sendingTime
            + "\00143=Y\001122=",
        original.substring(timeIndex, original.length() - TRAILER.length()));
  }

  /** Adds BeginString(8), BodyLength(9) and CheckSum(10) around the two parts. */
  private static byte[] encodeFrame(CharSequence start, CharSequence end) {
    String text =
        "8=FIX.4.4\0019=" + (start.length() + end.length()) + DELIMITER + start + end + TRAILER;
    byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
    int checksum = 0;
    for (int index = 0; index < bytes.length - TRAILER.length(); index++) {
      checksum += bytes[index];
    }
    checksum &= 0xFF;
    for (int digit = 1; digit <= CHECKSUM_DIGIT_COUNT; digit++, checksum /= 10) {
      bytes[bytes.length - 1 - digit] = (byte) ('0' + checksum % 10);
    }
    return bytes;
  }
}
