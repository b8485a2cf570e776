package io.leglock.gateway.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leglock.client.Caller;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.LeaseWaiter;
import io.leglock.gateway.LocalOutcomes;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.Resubmissions;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.ListStatusType;
import quickfix.field.MsgType;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.TradeDate;

/**
 * Serves the list requests of one token. It keeps no state that prevents a duplicate: ListID is the
 * group ID, which the cluster attempts once ever. It is thread-safe.
 */
final class ListService {
  private static final int MAX_OPEN_REQUESTS = 8_192;

  /** An invalid message retains fields of unchecked length, so it counts as more requests. */
  private static final int INVALID_MESSAGE_PERMITS = 64;

  private static final Duration START_TIMEOUT = ClientSettings.DEFAULT_START_TIMEOUT;
  private static final Duration PROBE_TIMEOUT = START_TIMEOUT.dividedBy(4);
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(1);
  private static final String OPEN_REQUEST_DETAIL =
      "the token has " + MAX_OPEN_REQUESTS + " open requests on this gateway";
  private static final String NOT_LOOKED_UP_DETAIL =
      "; the ID was not looked up, so an earlier copy may have traded";
  private static final String CONFLICT_DETAIL = "the ID was used with different legs";

  private final Semaphore permits = new Semaphore(MAX_OPEN_REQUESTS);

  private final RecentLists recentLists = new RecentLists();
  private final OpenRequests openRequests = new OpenRequests();

  private final Grant grant;
  private final Caller caller;
  private final BooleanSupplier isGrantCurrent;
  private final LeaseWaiter leaseWaiter;
  private final FixSettings settings;
  private final LeglockClient client;
  private final AtomicLong noLeaderCount;

  ListService(
      Grant grant,
      String token,
      BooleanSupplier isGrantCurrent,
      FixSettings settings,
      LeglockClient client,
      Metrics metrics) {
    this.noLeaderCount = metrics.getNoLeaderCounter();
    this.grant = grant;
    caller = new Caller(grant.name(), token);
    this.isGrantCurrent = isGrantCurrent;
    this.leaseWaiter = new LeaseWaiter(settings.accessPolicy());
    this.settings = settings;
    this.client = client;
  }

  /**
   * Returns the replies to a NewOrderList or a NewOrderMultileg, which {@code eventLoop} builds.
   */
  CompletableFuture<List<OutgoingMessage>> submitList(
      Message request, FixFields header, OrderTags tags, long arrivalNs, Executor eventLoop) {
    Supplier<String> defaultAccount = () -> getDefaultAccount(request);
    OrderMessage parsed = OrderMessage.ofRequest(request, header, defaultAccount, getMarkets());
    OrderSummary list = parsed.createSummary();
    GroupId id;
    try {
      id = parsed.readId().withTradeDate(parsed.readTradeDate());
      getMarkets().getCatalog().validateId(id);
    } catch (InvalidGroupException e) {
      // An expired policy may lack a new account.
      return completedFuture(
          settings.accessPolicy().hasLease()
              ? rejectAccount(list, ErrorCode.INVALID, String.valueOf(e.getMessage()))
              : rejectMessage(list, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON));
    }
    // A token of another account gets its error from runRequest, after the fields are checked.
    String denial = grant.findDenial(Permission.TRADE, id.account(), getMarkets());
    if (denial != null && grant.mayRead(id.account())) {
      return completedFuture(
          settings.accessPolicy().hasLease()
              ? rejectAccount(list, ErrorCode.FORBIDDEN, denial)
              : rejectMessage(list, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON));
    }
    return openRequests.trackRequest(
        id, () -> submitOrders(id, parsed, list, tags, arrivalNs, eventLoop));
  }

  private CompletableFuture<List<OutgoingMessage>> submitOrders(
      GroupId id,
      OrderMessage parsed,
      OrderSummary list,
      OrderTags tags,
      long arrivalNs,
      Executor eventLoop) {
    List<Instant> originTimes;
    Group group;
    try {
      group = parsed.readGroup(id, tags);
      getMarkets().validateGroup(group);
      originTimes = parsed.listOriginTimes();
    } catch (InvalidGroupException e) {
      GroupResult failure =
          GroupResult.ofError(id, null, ErrorCode.INVALID, String.valueOf(e.getMessage()));
      OrderTerms terms = parsed.createUnreadTerms(tags, this::getMarkets);
      return answerFailure(list, terms, /* isValid= */ false, failure, eventLoop);
    }
    OrderTerms terms = parsed.createTerms(group, this::getMarkets);
    OrderDetails details = parsed.createDetails(list.clientOrderIds());
    Instant expiryTime = Collections.min(originTimes).plus(settings.maxListAge());
    GroupResult clockError = findClockError(id, Collections.max(originTimes));
    if (clockError != null) {
      return answerFailure(list, terms, /* isValid= */ true, clockError, eventLoop);
    }
    // The monotonic clock is read first, so that a pause can only make the deadline earlier.
    long nowNs = System.nanoTime();
    long remainingAgeNs = TimeUnit.NANOSECONDS.convert(Duration.between(Instant.now(), expiryTime));
    boolean isFresh = remainingAgeNs > 0;
    long startDeadlineNs =
        nowNs + Math.min(remainingAgeNs, arrivalNs + START_TIMEOUT.toNanos() - nowNs);
    boolean isRepeated = !recentLists.addCopy(group, list.clientOrderIds()) || list.isResent();
    return leaseWaiter
        .awaitLease(START_TIMEOUT)
        .thenCompose(
            unused ->
                runRequest(
                    id,
                    1,
                    () ->
                        client
                            .findFirstReleaseConflict(group, PROBE_TIMEOUT)
                            .thenCompose(
                                conflict -> {
                                  if (conflict.isPresent()) {
                                    return createError(id, ErrorCode.UNKNOWN, conflict.get());
                                  }
                                  return isFresh
                                      ? client.trySubmitBefore(
                                          caller, group, details, startDeadlineNs)
                                      : findOutcome(id, terms);
                                })))
        .thenCompose(
            result ->
                grant.mayRead(id.account())
                    ? settings.localOutcomes().verifyRefusal(result)
                    : completedFuture(result))
        .thenComposeAsync(
            ownResult -> {
              if (ownResult.errorCode() == ErrorCode.NO_QUORUM) {
                noLeaderCount.incrementAndGet();
              }
              GroupResult result = resolveResult(ownResult);
              if (result.outcome() != null && getMarkets().haveSameTerms(group, result.group())) {
                boolean isOriginal =
                    isFresh && ownResult.outcome() != null && !ownResult.replayed();
                recentLists.confirmCopy(group, list.clientOrderIds(), isOriginal);
                return completedFuture(
                    createOutcome(list, group, result.outcome(), isRepeated || !isOriginal));
              }
              if (result.status() == GroupStatus.UNKNOWN) {
                return completedFuture(createUnknown(list, result));
              }
              recentLists.removeCopy(group, list.clientOrderIds());
              return answerFailure(list, terms, /* isValid= */ true, result, eventLoop);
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
      LocalDate tradeDate = readTradeDate(new FixFields(request));
      id = getMarkets().createId(getDefaultAccount(request), listId).withTradeDate(tradeDate);
      getMarkets().getCatalog().validateId(id);
    } catch (InvalidGroupException e) {
      return completedFuture(
          List.of(
              ListReports.createBusinessReject(
                  requestType, listId, ErrorCode.INVALID, String.valueOf(e.getMessage()))));
    }
    return openRequests.trackRequest(
        id,
        () ->
            runRequest(id, 1, () -> readStoredGroup(id))
                .thenApplyAsync(
                    result -> List.of(createStatus(requestType, resolveResult(result))),
                    eventLoop));
  }

  private OutgoingMessage createStatus(String requestType, GroupResult result) {
    if (result.errorCode() != null) {
      return ListReports.createBusinessReject(
          requestType, result.id().text(), result.errorCode(), result.detail());
    }
    Group group = Objects.requireNonNull(result.group());
    return ListReports.createGroupStatus(
        ListStatusType.RESPONSE,
        group,
        findClientOrderIds(group, result),
        result.outcome(),
        getMarkets());
  }

  /** A group that FIX did not begin, or that a recovery rebuilt, has those of a later copy. */
  private List<String> findClientOrderIds(Group group, GroupResult stored) {
    return hasStoredOrderIds(group, stored)
        ? stored.clientOrderIds()
        : recentLists.findClientOrderIds(group, getMarkets());
  }

  private static boolean hasStoredOrderIds(Group group, GroupResult stored) {
    return stored.clientOrderIds().size() == group.legs().size();
  }

  /** Every result passes through here just before it is reported. */
  private GroupResult resolveResult(GroupResult result) {
    if (result.outcome() != null) {
      recentLists.markReported(result.id());
    }
    return openRequests.resolveResult(result);
  }

  private static @Nullable LocalDate readTradeDate(FixFields request) {
    LocalDate date = request.findValue(TradeDate.FIELD).map(TradeDates::parseDate).orElse(null);
    int tag = OrderTags.LIST_TRADE_DATE_FIELD;
    LocalDate listDate = request.findValue(tag).map(TradeDates::parseDate).orElse(date);
    if (date != null && !date.equals(listDate)) {
      throw request.createError(tag, "the date of TradeDate(75)");
    }
    return listDate;
  }

  private CompletableFuture<GroupResult> runRequest(
      GroupId id, int permitCount, Supplier<CompletableFuture<GroupResult>> request) {
    if (!settings.accessPolicy().hasLease()) {
      return createError(id, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
    if (!isGrantCurrent.getAsBoolean() || !grant.mayRead(id.account())) {
      return createError(
          id,
          ErrorCode.FORBIDDEN,
          "the token does not cover account " + getMarkets().formatAccount(id.account()));
    }
    if (!permits.tryAcquire(permitCount)) {
      return createError(id, ErrorCode.RATE_LIMITED, OPEN_REQUEST_DETAIL);
    }
    return request
        .get()
        .whenComplete((result, failure) -> permits.release(permitCount))
        .thenApply(
            result ->
                LocalOutcomes.isGatewayRejected(result)
                    ? GroupResult.ofError(
                        id,
                        null,
                        ErrorCode.NO_QUORUM,
                        "the cluster rejects the gateway's token: " + result.detail())
                    : result);
  }

  /**
   * That this copy of a list started nothing says nothing of an earlier copy, whose orders have the
   * same ClOrdIDs. So where one may exist, they are rejected only once the cluster has been asked.
   *
   * @param isValid whether this copy is valid under the current markets
   * @param failure an error, or the stored group if that has other legs
   */
  private CompletableFuture<List<OutgoingMessage>> answerFailure(
      OrderSummary list,
      OrderTerms terms,
      boolean isValid,
      GroupResult failure,
      Executor eventLoop) {
    GroupId id = failure.id();
    ErrorCode code = Objects.requireNonNullElse(failure.errorCode(), ErrorCode.CONFLICT);
    String detail = code == ErrorCode.CONFLICT ? CONFLICT_DETAIL : failure.detail();
    if (code == ErrorCode.TRADE_DATE_DROPPED) {
      // The orders may have traded, so no ExecutionReport rejects them.
      String type =
          list.reports() instanceof MultilegReports
              ? MsgType.NEW_ORDER_MULTILEG
              : MsgType.ORDER_LIST;
      return completedFuture(
          List.of(ListReports.createBusinessReject(type, id.text(), code, detail)));
    }
    boolean mayHaveEarlierCopy =
        list.isResent() || code == ErrorCode.CONFLICT || recentLists.hasCopy(id);
    if (code == ErrorCode.FORBIDDEN) {
      return completedFuture(rejectAccount(list, code, detail));
    }
    if (!mayHaveEarlierCopy && code != ErrorCode.INVALID) {
      return completedFuture(
          failure.lookedUp() || code == ErrorCode.NOT_FOUND
              ? list.reports().createRejection(code, detail)
              : rejectMessage(list, code, detail));
    }
    return runRequest(
            id,
            isValid ? 1 : INVALID_MESSAGE_PERMITS,
            () ->
                mayHaveEarlierCopy
                    ? findEarlierCopy(id, terms, list.sendingTime())
                    : findOutcome(id, terms))
        .thenApplyAsync(
            lookup -> {
              GroupResult stored = resolveResult(lookup);
              if (stored.errorCode() == ErrorCode.NOT_FOUND) {
                return list.reports().createRejection(code, detail);
              } else if (stored.errorCode() != null) {
                return mayHaveEarlierCopy
                    ? createUnknown(list, stored)
                    : rejectMessage(list, code, detail);
              }
              Group storedGroup = Objects.requireNonNull(stored.group());
              if (getMarkets().haveSameTerms(storedGroup, terms.readGroup(storedGroup))) {
                recentLists.confirmCopy(
                    storedGroup, list.clientOrderIds(), /* isOriginal= */ false);
                return createOutcome(
                    list, storedGroup, Objects.requireNonNull(stored.outcome()), true);
              }
              return !isValid
                  ? createConflict(list, code, detail, stored)
                  : createConflict(list, ErrorCode.CONFLICT, CONFLICT_DETAIL, stored);
            },
            eventLoop);
  }

  /** An earlier copy of {@code list} may have traded under another account. */
  private List<OutgoingMessage> rejectAccount(OrderSummary list, ErrorCode code, String detail) {
    return list.isResent()
            || recentLists.hasOrders(list.clientOrderIds())
            || !isGrantCurrent.getAsBoolean()
        ? rejectMessage(list, code, detail)
        : list.reports().createRejection(code, addLookupWarning(detail));
  }

  private static List<OutgoingMessage> rejectMessage(
      OrderSummary list, ErrorCode code, String detail) {
    return list.reports().createMessageRejection(code, addLookupWarning(detail));
  }

  /** Shortens {@code detail}, so that the warning fits in {@link ReplyTexts#MAX_TEXT_LENGTH}. */
  private static String addLookupWarning(String detail) {
    return "%.300s%s".formatted(detail, NOT_LOOKED_UP_DETAIL);
  }

  /** After the outcome, no reply may show the orders as pending again. */
  private List<OutgoingMessage> createUnknown(OrderSummary list, GroupResult result) {
    return recentLists.isReported(result.id())
        ? list.reports().createMessageRejection(ErrorCode.UNKNOWN, result.detail())
        : list.reports().createUnknown(result.detail());
  }

  private List<OutgoingMessage> createConflict(
      OrderSummary list, ErrorCode code, String detail, GroupResult stored) {
    if (stored.status() == GroupStatus.ABORTED) {
      return list.reports().createRejection(code, detail);
    }
    Group group = Objects.requireNonNull(stored.group());
    String fullDetail = "the first group with this ID is " + stored.status() + ": " + detail;
    List<String> orderIds = findClientOrderIds(group, stored);
    return list.reports()
        .createConflict(
            code,
            fullDetail,
            group,
            stored.outcome(),
            orderIds,
            hasStoredOrderIds(group, stored) || recentLists.hasOriginal(group.id()),
            getMarkets());
  }

  /** Reads the group with {@code id}, and awaits its outcome if it has {@code terms}. */
  private CompletableFuture<GroupResult> findOutcome(GroupId id, OrderTerms terms) {
    // Submitting an ID that has begun starts nothing.
    return readStoredGroup(id)
        .thenCompose(
            status -> {
              Group expected = status.group() == null ? null : terms.readGroup(status.group());
              return expected != null && needsResubmission(status, expected)
                  ? client.trySubmitBefore(
                      caller,
                      expected,
                      OrderDetails.NONE,
                      System.nanoTime() + START_TIMEOUT.toNanos())
                  : completedFuture(status);
            });
  }

  /** A read that spans a partition can return a group with names that this node has yet to get. */
  private CompletableFuture<GroupResult> readStoredGroup(GroupId id) {
    return client
        .getStatus(id)
        .thenApply(
            status ->
                status.group() == null || getMarkets().hasDefinitions(status.group())
                    ? status
                    : GroupResult.ofError(
                        id, null, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON));
  }

  /** Only a submission waits for an open group, or gives a rebuilt one the terms that it lost. */
  private boolean needsResubmission(GroupResult status, Group expected) {
    Group group = status.group();
    Outcome outcome = status.outcome();
    boolean hasSameTerms = getMarkets().haveSameTerms(expected, group);
    return (group == null || outcome == null)
        ? hasSameTerms
        : !hasSameTerms
            && Resubmissions.findOutcome(getMarkets(), new FinalGroup(0, group, outcome), expected)
                != null;
  }

  /** Returns NOT_FOUND only once every copy that may be in transit is too old to start. */
  private CompletableFuture<GroupResult> findEarlierCopy(
      GroupId id, OrderTerms terms, Instant sendingTime) {
    Instant latestStart =
        sendingTime.plus(settings.maxListAge()).plus(START_TIMEOUT).plus(CLOCK_TOLERANCE);
    return findOutcome(id, terms)
        .thenCompose(
            result -> {
              if (result.status() != GroupStatus.NOT_FOUND) {
                return completedFuture(result);
              }
              // The delay below would be as long as the sender's clock error, and hold a permit.
              GroupResult clockError = findClockError(id, sendingTime);
              if (clockError != null) {
                return completedFuture(clockError);
              }
              long delayMs = Duration.between(Instant.now(), latestStart).toMillis();
              return completedFuture(result)
                  .thenComposeAsync(
                      unused -> findOutcome(id, terms),
                      CompletableFuture.delayedExecutor(
                          delayMs, TimeUnit.MILLISECONDS, Runnable::run));
            });
  }

  /** With {@code originTime} ahead of the gateway's clock, a stale list would appear fresh. */
  private @Nullable GroupResult findClockError(GroupId id, Instant originTime) {
    Instant now = Instant.now();
    if (!originTime.isAfter(now.plus(settings.maxListAge()))) {
      return null;
    }
    String detail =
        "SendingTime(52), OrigSendingTime(122) or TransactTime(60) %s is ahead of the gateway's clock %s"
            .formatted(originTime, now);
    return GroupResult.ofError(id, null, ErrorCode.INVALID, detail);
  }

  private List<OutgoingMessage> createOutcome(
      OrderSummary list, Group group, Outcome outcome, boolean isRepeated) {
    List<OutgoingMessage> reports = list.reports().createOutcome(group, outcome, getMarkets());
    if (isRepeated) {
      reports.forEach(OutgoingMessage::markPossibleResend);
    }
    return reports;
  }

  private Markets getMarkets() {
    return settings.accessPolicy().getMarkets();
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
              return getMarkets().formatAccount(ranges.get(0).first());
            });
  }

  private static CompletableFuture<GroupResult> createError(
      GroupId id, ErrorCode code, String detail) {
    return completedFuture(GroupResult.ofError(id, null, code, detail));
  }
}
