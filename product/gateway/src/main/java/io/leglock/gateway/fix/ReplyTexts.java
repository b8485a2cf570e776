package io.leglock.gateway.fix;

import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The texts of replies, whose first word is the status that docs/fix.md lists. */
final class ReplyTexts {
  static final int MAX_TEXT_LENGTH = 400;

  private ReplyTexts() {}

  /** Truncates {@code text} and removes control characters, the field delimiter among them. */
  static String sanitizeText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH))
        .replaceAll("\\p{Cntrl}", " ");
  }

  static String describeOutcome(@Nullable Outcome outcome, Markets markets) {
    if (outcome != null && outcome.isCommitted() && outcome.hasLostLegs()) {
      return "COMMITTED: every leg traded, but a recovery lost some fills, so an AvgPx of 0 means unknown";
    }
    if (outcome == null) {
      return "PENDING";
    }
    return outcome.abortReason() == null
        ? "COMMITTED"
        : "ABORTED: " + describeReason(outcome.abortReason(), markets);
  }

  /** The amounts are text, because an engine may reject a report with a user-defined field. */
  static String describeReason(AbortReason reason, Markets markets) {
    return markets.formatReason(reason) + reason.formatAmounts();
  }

  static String describeRejection(ErrorCode code, String detail) {
    if (code == ErrorCode.UNKNOWN) {
      return describeUnknown(detail);
    }
    return code == ErrorCode.NOT_FOUND
        ? "REFUSED: STALE: the list is too old to start, by tag 52, 122 or 60"
        : sanitizeText((code.isRefusal() ? "REFUSED: " : "REJECTED: ") + code + ": " + detail);
  }

  static String describeUnknown(String detail) {
    return sanitizeText("UNKNOWN: " + detail);
  }
}
