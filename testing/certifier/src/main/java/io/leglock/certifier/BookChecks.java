package io.leglock.certifier;

import static io.leglock.certifier.CheckFailure.requireTrue;
import static io.leglock.certifier.ScriptedCluster.OVERDUE_WAIT_MS;
import static io.leglock.certifier.ScriptedCluster.isYesVote;
import static io.leglock.certifier.ScriptedCluster.requireFills;
import static io.leglock.certifier.ScriptedCluster.requireVerdict;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the order books do: prices, and the quantity that each lock removes and returns. */
final class BookChecks {
  private static final List<Side> BOOK_SIDES = List.of(Side.BUY, Side.SELL);
  private static final int MAX_LOCK_COUNT = 64;

  /** The groups that together have locked {@code quantity} lots of one book. */
  private record BookLocks(List<Long> sequences, long quantity, LongFunction<Leg> legFactory) {
    Leg createHalfBookLeg() {
      return legFactory.apply(Math.max(1, Math.min(quantity / 2, Leg.MAX_QUANTITY)));
    }
  }

  private BookChecks() {}

  static List<Check> listChecks() {
    return List.of(
        new Check(
            "prices",
            "-",
            "Numbered and named symbols trade on every side, and a short sale trades as a sale",
            cluster ->
                Stream.of(TestSymbol.values()).forEach(symbol -> checkPrices(cluster, symbol))),
        new Check(
            "limits",
            "-",
            "No fill is beyond its leg's limit, and a refusal names the leg",
            cluster ->
                Stream.of(TestSymbol.values()).forEach(symbol -> checkLimits(cluster, symbol))),
        new Check(
            "liquidity",
            "P1",
            "Locks are exclusive, outlast timers, cover all legs or none, and return their quantity",
            cluster ->
                checkLocksSurvive(cluster, () -> cluster.sendOnlyHeartbeats(OVERDUE_WAIT_MS))),
        new Check(
            "restore",
            "P1 V1",
            "Locked quantity is still locked after SIGKILL, and RELEASE returns it",
            cluster ->
                checkLocksSurvive(
                    cluster,
                    () -> cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false)))),
        new Check(
            "execute", "-", "Executed quantity does not stay locked", BookChecks::checkExecute));
  }

  /** All sides are in one order, so the market cannot move between their prices. */
  private static void checkPrices(ScriptedCluster cluster, TestSymbol symbol) {
    List<Long> prices = requestPrices(cluster, symbol, Side.values());
    long askTicks = prices.get(0);
    long bidTicks = prices.get(1);
    requireTrue(
        bidTicks <= askTicks
            && prices.stream().skip(2).allMatch(ticks -> ticks == bidTicks || ticks < askTicks),
        "every sale of " + symbol + " to fill at a bid",
        "the prices " + prices + " in ticks for " + List.of(Side.values()));
  }

  private static void checkLimits(ScriptedCluster cluster, TestSymbol symbol) {
    for (Side side : Side.values()) {
      Leg marketable = symbol.createLeg(side, 1);
      Reserve reserve =
          cluster.createReserve(marketable, symbol.createUnmarketableLeg(side), marketable);
      int legIndex = reserve.order().legs().get(1).index();
      GroupMessage answer = cluster.requestAsShard(reserve);
      requireTrue(
          isRefusal(answer, reason -> reason.legIndex() == legIndex && reason.venue() == 0),
          "a refusal with legIndex " + legIndex + " and venue 0 for " + reserve.order().legs(),
          answer);
      // A limit at the best price must also stop an order that is larger than that level.
      long bestTicks = requestPrices(cluster, symbol, side).get(0);
      lockBook(cluster, quantity -> symbol.createLeg(side, quantity, bestTicks))
          .sequences()
          .forEach(cluster::releaseGroup);
    }
  }

  /** Locks both sides of a numbered and a named symbol while {@code event} runs. */
  private static void checkLocksSurvive(ScriptedCluster cluster, Runnable event) {
    List<BookLocks> books = new ArrayList<>();
    for (TestSymbol symbol : List.of(TestSymbol.NUMBERED, TestSymbol.FUTURE)) {
      for (Side side : BOOK_SIDES) {
        books.add(lockBook(cluster, quantity -> symbol.createLeg(side, quantity)));
      }
    }
    event.run();
    for (BookLocks locks : books) {
      Leg halfBookLeg = locks.createHalfBookLeg();
      GroupMessage answer = cluster.requestAsShard(cluster.createReserve(halfBookLeg));
      requireTrue(
          !isYesVote(answer),
          "a refusal of "
              + halfBookLeg
              + " while the book's "
              + locks.quantity()
              + " lots are locked",
          answer);
      locks.sequences().forEach(cluster::releaseGroup);
      checkOwnLegsExceedBook(cluster, locks);
      // Each of these orders would keep half of the book if its first leg stayed locked.
      for (int count = 0; count < 3; count++) {
        cluster.requireNoYesVote(
            cluster.createReserve(
                halfBookLeg, TestSymbol.NUMBERED.createUnmarketableLeg(Side.BUY)));
      }
      cluster.releaseGroup(cluster.requireYesVote(cluster.createReserve(halfBookLeg)).sequence());
    }
  }

  /** LIQUIDITY_LOCKED would tell the trader that other groups hold the lots. */
  private static void checkOwnLegsExceedBook(ScriptedCluster cluster, BookLocks releasedLocks) {
    Leg leg = releasedLocks.createHalfBookLeg();
    if (leg.quantity() < Leg.MAX_QUANTITY) {
      GroupMessage answer = cluster.requestAsShard(cluster.createReserve(leg, leg, leg, leg));
      requireTrue(
          isRefusal(answer, reason -> reason.code() == AbortCode.NO_LIQUIDITY),
          "NO_LIQUIDITY for four legs that each need half of the book",
          answer);
    }
  }

  /** Makers need not replace the lots, so no later check may use {@link TestSymbol#SPREAD}. */
  private static void checkExecute(ScriptedCluster cluster) {
    for (Side side : BOOK_SIDES) {
      BookLocks locks = lockBook(cluster, quantity -> TestSymbol.SPREAD.createLeg(side, quantity));
      requireTrue(locks.quantity() > 0, "a yes vote to " + side + " SPREAD", "only refusals");
      for (long sequence : locks.sequences()) {
        requireVerdict(Verdict.COMMIT, cluster.requestConfirm(sequence));
      }
      Reserve reserve = cluster.createReserve(locks.createHalfBookLeg());
      GroupMessage answer = cluster.requestAsShard(reserve);
      requireTrue(
          isYesVote(answer) || isRefusal(answer, reason -> reason.code() == AbortCode.NO_LIQUIDITY),
          "a yes vote or NO_LIQUIDITY after every lock has executed",
          answer);
      cluster.releaseGroup(reserve.sequence());
    }
  }

  /** Returns the price in ticks of one lot on each of {@code sides}. */
  private static List<Long> requestPrices(
      ScriptedCluster cluster, TestSymbol symbol, Side... sides) {
    Leg[] legs = Stream.of(sides).map(side -> symbol.createLeg(side, 1)).toArray(Leg[]::new);
    Execution execution = cluster.requireYesVote(cluster.createReserve(legs));
    cluster.releaseGroup(execution.sequence());
    return execution.fills().stream()
        .sorted(Comparator.comparingInt(Fill::legIndex))
        .map(Fill::priceTicks)
        .toList();
  }

  /** Locks until the free quantity is at most about an eighth of the locked quantity. */
  private static BookLocks lockBook(ScriptedCluster cluster, LongFunction<Leg> legFactory) {
    List<Long> sequences = new ArrayList<>();
    long lockedQuantity = 0;
    for (long quantity = Leg.MAX_QUANTITY; quantity > lockedQuantity / 16; ) {
      Reserve reserve = cluster.createReserve(legFactory.apply(quantity));
      GroupMessage answer = cluster.requestAsShard(reserve);
      if (isYesVote(answer)) {
        requireFills(reserve, answer);
        sequences.add(reserve.sequence());
        lockedQuantity += quantity;
        requireTrue(
            sequences.size() < MAX_LOCK_COUNT,
            "the locks to exhaust the book of " + reserve.order().legs(),
            sequences.size() + " yes votes");
      } else {
        quantity /= 2;
      }
    }
    return new BookLocks(sequences, lockedQuantity, legFactory);
  }

  private static boolean isRefusal(GroupMessage answer, Predicate<AbortReason> condition) {
    return answer instanceof Vote vote && vote.refusal() != null && condition.test(vote.refusal());
  }
}
