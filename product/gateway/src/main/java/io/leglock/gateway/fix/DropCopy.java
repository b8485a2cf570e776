package io.leglock.gateway.fix;

import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.TargetSubID;
import quickfix.field.Text;

/**
 * Converts the outcome feed to ExecutionReports. It therefore covers every interface and gateway,
 * and holds one page however slowly the session reads. The session's lock guards every method.
 */
final class DropCopy {
  /** The TargetSubID(57) of a drop-copy session's Logon. */
  private static final String SUB_ID = "DROPCOPY";

  /** FeedCursor, a user-defined field of the Logon. */
  static final int CURSOR_FIELD = 20_002;

  private static final int GROUPS_PER_STEP = 64;

  private final ArrayDeque<FinalGroup> unsentGroups = new ArrayDeque<>();
  private final LeglockClient client;
  private final Grant grant;
  private final PolicySource accessPolicy;
  private String cursor;
  private @Nullable CompletableFuture<FeedBatch> pendingRead;
  private boolean isIdle;

  DropCopy(LeglockClient client, Grant grant, PolicySource accessPolicy, String cursor) {
    this.accessPolicy = accessPolicy;
    this.client = client;
    this.grant = grant;
    this.cursor = cursor;
  }

  static boolean isRequestedBy(Message logon) {
    return logon
        .getHeader()
        .getOptionalString(TargetSubID.FIELD)
        .orElse("")
        .equalsIgnoreCase(SUB_ID);
  }

  /** Returns false at the end of the feed or after a failed read, when a later poll is enough. */
  boolean hasWork() {
    return !isIdle || !unsentGroups.isEmpty();
  }

  /** Returns the next reports without waiting. Throws if the cursor is invalid. */
  List<OutgoingMessage> pollReports() {
    if (unsentGroups.isEmpty()) {
      pollFeed();
    }
    List<OutgoingMessage> reports = new ArrayList<>();
    for (int count = 0; count < GROUPS_PER_STEP && !unsentGroups.isEmpty(); count++) {
      FinalGroup entry = unsentGroups.remove();
      reports.addAll(
          ExecutionReports.createLegReports(
              entry.group(),
              entry.outcome(),
              accessPolicy.getMarkets(),
              (report, legIndex) -> report.addString(ListID.FIELD, entry.group().id().text())));
    }
    if (unsentGroups.isEmpty() && !reports.isEmpty()) {
      reports.get(reports.size() - 1).addString(Text.FIELD, "CURSOR: " + cursor);
    }
    return reports;
  }

  private void pollFeed() {
    CompletableFuture<FeedBatch> read = pendingRead;
    if (!accessPolicy.hasLease()) {
      isIdle = true; // The token may have been revoked.
    } else if (read == null) {
      isIdle = false;
      pendingRead = client.readFeed(cursor);
    } else if (read.isDone()) {
      pendingRead = null;
      try {
        addPage(read.join());
      } catch (CompletionException e) {
        if (e.getCause() instanceof RequestFailedException failure
            && failure.getCode() == ErrorCode.INVALID) {
          throw failure;
        }
        isIdle = true;
      }
    }
  }

  private void addPage(FeedBatch page) {
    cursor = page.cursor();
    isIdle = page.atEnd();
    for (FinalGroup entry : page.groups()) {
      if (entry.outcome().isCommitted() && grant.allowsAccount(entry.group().id().account())) {
        unsentGroups.add(entry);
      }
    }
  }
}
