package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the replies to one order message. docs/fix.md has the tables of their fields. */
interface GroupReports {
  List<OutgoingMessage> createOutcome(Group group, Outcome outcome, Markets markets);

  /** The group may have traded, so the initiator must keep its orders open. */
  List<OutgoingMessage> createUnknown(String detail);

  /** No order of the message has traded. */
  List<OutgoingMessage> createRejection(ErrorCode code, String detail);

  /** The message started nothing, and its ID was not looked up, so no reply may reject an order. */
  List<OutgoingMessage> createMessageRejection(ErrorCode code, String detail);

  /**
   * The message is rejected, and its ID belongs to {@code stored}, which is committed or pending.
   * No reply may reject an order of that group.
   *
   * @param storedOrderIds the ClOrdIDs of {@code stored}, or empty if they are unknown
   * @param areIdsOriginal whether they are certainly those of the copy that started {@code stored}
   */
  List<OutgoingMessage> createConflict(
      ErrorCode code,
      String detail,
      Group stored,
      @Nullable Outcome outcome,
      List<String> storedOrderIds,
      boolean areIdsOriginal,
      Markets markets);
}
