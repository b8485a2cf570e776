package io.leglock.participant;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;

/**
 * The order books of a venue, as its {@link Participant} uses them. Every call is made on the
 * participant's thread, and each hold is executed or released exactly once.
 *
 * <p>A call precedes the fsync of its ledger entry. The ledger is the authority after a crash: the
 * books must then hold exactly the locks that {@link #restore} passes back.
 */
public interface Liquidity {
  /** The result of {@link #lock}. */
  sealed interface LockResult {}

  /** Resting quantity that makers cannot cancel and takers cannot trade. */
  non-sealed interface Hold extends LockResult {
    /** Returns fills that cover each leg's whole quantity within its limit price. */
    List<Fill> fills();

    /** Writes {@link #fills} with {@link FillLayout#writeFill}. An override can save objects. */
    default void writeFills(Encoder out) {
      FillLayout.writeFills(out, fills());
    }
  }

  /**
   * Nothing was locked.
   *
   * @param availableLots with NO_LIQUIDITY or LIQUIDITY_LOCKED, the lots that the leg of {@code
   *     reason} could have locked within its limit price, after the order's earlier legs. The
   *     trader gets it as the available quantity, unless it is negative or covers the leg.
   */
  record Refusal(AbortReason reason, long availableLots) implements LockResult {
    /** Creates a refusal that discloses no quantity. */
    public Refusal(AbortReason reason) {
      this(reason, Vote.UNKNOWN_LOTS);
    }
  }

  /** Locks resting orders for every leg of {@code order}, or for none. */
  LockResult lock(VenueOrder order, long nowNs);

  /**
   * Does what {@link #lock} does, and is what the participant calls. An override can read the legs
   * from {@code reserve} without creating objects, and must not retain it.
   */
  default LockResult lockInPlace(ReserveView reserve, long nowNs) {
    return lock(reserve.getOrder(), nowNs);
  }

  /** Recreates a lock from the ledger, before the books open. It cannot be refused. */
  Hold restore(VenueOrder order, List<Fill> fills, long nowNs);

  /** Trades the quantity of {@code hold} at the prices of its fills. */
  void execute(Hold hold, long nowNs);

  /** Returns the quantity of {@code hold} to the books. */
  void release(Hold hold, long nowNs);

  /**
   * Trades {@code fills}, which are committed, although the disk has lost their lock. It cannot be
   * refused, and the books may be open. It is called once for each trade that the ledger lacks.
   */
  default void restoreExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    execute(restore(order, fills, nowNs), nowNs);
  }

  /**
   * Returns whether the books may take new locks before they have every trade that the ledger has
   * lost. Return true only if no such trade changes which orders rest: for example, if a restart
   * cancels all orders. Otherwise the books could sell the same lots again.
   */
  default boolean allowsBackfill() {
    return false;
  }

  /**
   * Replaces {@link #restoreExecution} for the trades that a backfill restores, in no particular
   * order. Newer locks and trades exist by then, so an override should leave the resting orders as
   * they are, and only update totals such as positions.
   */
  default void backfillExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    restoreExecution(order, fills, nowNs);
  }

  /** Returns a dense index of the book side that a taker of {@code takerSide} trades against. */
  static int toSideIndex(int symbol, Side takerSide) {
    return 2 * symbol + (takerSide == Side.BUY ? 0 : 1);
  }
}
