package io.leglock.gateway.fix;

import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.client.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.ListStatusType;
import quickfix.field.MsgType;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.SendingTime;

/**
 * Serves the list requests of one token. It keeps no state that prevents a duplicate: ListID is the
 * group ID, which the cluster attempts once ever. It is thread-safe.
 */
final class ListService {
  private static final int MAX_OPEN_REQUESTS = 8_192;
  private static final Duration START_TIMEOUT = ClientSettings.DEFAULT_START_TIMEOUT;
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(1);

  private final Semaphore permits = new Semaphore(MAX_OPEN_REQUESTS);

  private final RecentLists recentLists = new RecentLists();

  private final Grant grant;
  private final FixSettings settings;
  private final LeglockClient client;

  ListService(Grant grant, FixSettings settings, LeglockClient client) {
    this.grant = grant;
    this.settings = settings;
    this.client = client;
  }

  /** Returns the replies to a NewOrderList, which {@code eventLoop} builds. */
  CompletableFuture<List<OutgoingMessage>> submitList(Message request, Executor eventLoop)
      throws FieldNotFound {
    OrderList parsed = new OrderList(request);
    ListSummary list = parsed.createSummary();
    boolean isFresh;
    Group group;
    try {
      group = parsed.toGroup(() -> getDefaultAccount(request));
      settings.catalog().validateGroup(group);
      isFresh = parsed.isNewerThan(Instant.now().minus(settings.maxListAge()));
    } catch (InvalidGroupException e) {
      return CompletableFuture.completedFuture(
          ListReports.createFailure(list, ErrorCode.INVALID, String.valueOf(e.getMessage())));
    }
    Instant resendTime =
        list.isResent()
            ? request.getHeader().getUtcTimeStamp(SendingTime.FIELD).toInstant(ZoneOffset.UTC)
            : null;
    List<String> clientOrderIds = list.clientOrderIds();
    boolean isRepeated =
        !recentLists.recordClientOrderIds(group, clientOrderIds) || list.isResent();
    return runRequest(
            group.id(),
            () ->
                resendTime != null
                    ? resolveResentList(group, isFresh, resendTime)
                    : startOrFindGroup(group, isFresh))
        .thenApplyAsync(
            result -> {
              if (result.errorCode() != null) {
                return ListReports.createFailure(list, result.errorCode(), result.detail());
              }
              List<OutgoingMessage> reports =
                  ListReports.createOutcome(
                      group, clientOrderIds, Objects.requireNonNull(result.outcome()));
              if (isRepeated) {
                reports.forEach(OutgoingMessage::markPossibleResend);
              }
              return reports;
            },
            eventLoop);
  }

  /** Returns the reply to a ListStatusRequest or a ListCancelRequest. */
  CompletableFuture<List<OutgoingMessage>> readStatus(Message request, Executor eventLoop)
      throws FieldNotFound {
    String requestType = request.getHeader().getString(MsgType.FIELD);
    String listId = request.getString(ListID.FIELD);
    GroupId id;
    try {
      id =
          new GroupId(
              NameFormat.ACCOUNT.parse(getDefaultAccount(request).toUpperCase(Locale.ROOT)),
              listId);
      settings.catalog().validateId(id);
    } catch (InvalidGroupException e) {
      return CompletableFuture.completedFuture(
          List.of(
              ListReports.createBusinessReject(
                  requestType, listId, ErrorCode.INVALID, String.valueOf(e.getMessage()))));
    }
    return runRequest(id, () -> client.getStatus(id))
        .thenApplyAsync(
            result -> {
              if (result.errorCode() != null) {
                return List.of(
                    ListReports.createBusinessReject(
                        requestType, listId, result.errorCode(), result.detail()));
              }
              Group group = Objects.requireNonNull(result.group());
              return List.of(
                  ListReports.createGroupStatus(
                      ListStatusType.RESPONSE,
                      group,
                      recentLists.findClientOrderIds(group),
                      result.outcome()));
            },
            eventLoop);
  }

  private CompletableFuture<GroupResult> runRequest(
      GroupId id, Supplier<CompletableFuture<GroupResult>> request) {
    if (!grant.allowsAccount(id.account())) {
      return createError(
          id,
          ErrorCode.FORBIDDEN,
          "the token does not cover account " + NameFormat.ACCOUNT.format(id.account()));
    }
    if (!permits.tryAcquire()) {
      return createError(
          id,
          ErrorCode.RATE_LIMITED,
          "the token has " + MAX_OPEN_REQUESTS + " open requests on this gateway");
    }
    return request.get().whenComplete((result, failure) -> permits.release());
  }

  /** A list that is not fresh gets its outcome if it has begun, and otherwise NOT_FOUND. */
  private CompletableFuture<GroupResult> startOrFindGroup(Group group, boolean isFresh) {
    if (isFresh) {
      return client.trySubmit(group, START_TIMEOUT);
    }
    // Submitting an ID that has begun starts nothing: it compares the legs and awaits the outcome.
    return client
        .getStatus(group.id())
        .thenCompose(
            status ->
                status.group() == null
                    ? CompletableFuture.completedFuture(status)
                    : client.trySubmit(group, START_TIMEOUT));
  }

  /**
   * That this copy started nothing says nothing of an earlier copy, which may still be in transit.
   * So a resent list is rejected only if it is absent once every earlier copy is too old to start.
   */
  private CompletableFuture<GroupResult> resolveResentList(
      Group group, boolean isFresh, Instant sendingTime) {
    Instant latestStart =
        sendingTime.plus(settings.maxListAge()).plus(START_TIMEOUT).plus(CLOCK_TOLERANCE);
    return startOrFindGroup(group, isFresh)
        .thenCompose(
            result -> {
              CompletableFuture<GroupResult> firstResult =
                  CompletableFuture.completedFuture(result);
              if (result.status() != GroupStatus.REFUSED
                  && result.status() != GroupStatus.NOT_FOUND) {
                return firstResult;
              }
              long delayMs = Duration.between(Instant.now(), latestStart).toMillis();
              return firstResult.thenComposeAsync(
                  unused -> startOrFindGroup(group, false),
                  CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run));
            });
  }

  private String getDefaultAccount(Message request) {
    return request
        .getHeader()
        .getOptionalString(OnBehalfOfSubID.FIELD)
        .orElseGet(
            () -> {
              List<AccountRange> ranges = grant.accounts();
              if (ranges.size() != 1 || ranges.get(0).first() != ranges.get(0).last()) {
                throw new InvalidGroupException(
                    "account is missing: expected Account(1) on an order, or OnBehalfOfSubID(116)");
              }
              return NameFormat.ACCOUNT.format(ranges.get(0).first());
            });
  }

  private static CompletableFuture<GroupResult> createError(
      GroupId id, ErrorCode code, String detail) {
    return CompletableFuture.completedFuture(GroupResult.ofError(id, null, code, detail));
  }
}
