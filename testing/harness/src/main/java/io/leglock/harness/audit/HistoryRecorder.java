package io.leglock.harness.audit;

import io.leglock.checker.format.HistoryWriter;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the finished requests of one client thread as a history file. Times are Unix
 * microseconds, and {@code node} is the coordinator that was asked first, or -1.
 */
public final class HistoryRecorder implements Closeable {
  private final HistoryWriter writer;
  private final int client;
  private final int shardCount;
  private final Supplier<Markets> markets;

  /** Creates {@code file}. The {@code client} number must be unique among all hosts of the run. */
  public HistoryRecorder(Path file, int client, int shardCount) throws IOException {
    this(file, client, shardCount, () -> Markets.NUMBERED);
  }

  /** {@code markets} must define every group that is recorded. */
  public HistoryRecorder(Path file, int client, int shardCount, Supplier<Markets> markets)
      throws IOException {
    this.markets = markets;
    this.writer = new HistoryWriter(file);
    this.client = client;
    this.shardCount = shardCount;
  }

  /** Records a submission that ended with either {@code outcome} or {@code error}. */
  public void recordSubmit(
      boolean resubmit,
      Group group,
      int node,
      long scheduledMicros,
      long sentMicros,
      long answeredMicros,
      @Nullable Outcome outcome,
      @Nullable ErrorCode error,
      boolean lookedUp) {
    List<OrderLeg> legs = new ArrayList<>(group.legs().size());
    for (Leg leg : group.legs()) {
      legs.add(Conversions.toOrderLeg(legs.size(), leg.venue(), leg, group, markets.get()));
    }
    Request.Kind kind = resubmit ? Request.Kind.RESUBMIT : Request.Kind.SUBMIT;
    recordRequest(
        kind,
        group.id(),
        legs,
        node,
        scheduledMicros,
        sentMicros,
        answeredMicros,
        outcome,
        error,
        lookedUp);
  }

  /** Records a status read. With neither {@code outcome} nor {@code error} it was PENDING. */
  public void recordStatus(
      GroupId id,
      int node,
      long sentMicros,
      long answeredMicros,
      @Nullable Outcome outcome,
      @Nullable ErrorCode error) {
    recordRequest(
        Request.Kind.STATUS,
        id,
        List.of(),
        node,
        sentMicros,
        sentMicros,
        answeredMicros,
        outcome,
        error,
        /* lookedUp= */ false);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void recordRequest(
      Request.Kind kind,
      GroupId id,
      List<OrderLeg> legs,
      int node,
      long scheduledMicros,
      long sentMicros,
      long answeredMicros,
      @Nullable Outcome outcome,
      @Nullable ErrorCode error,
      boolean lookedUp) {
    Request.Result result = Request.Result.PENDING;
    String reason = "";
    List<LegFill> fills = List.of();
    if (outcome != null) {
      AbortReason abortReason = outcome.abortReason();
      result = abortReason == null ? Request.Result.COMMITTED : Request.Result.ABORTED;
      reason = abortReason == null ? "" : abortReason.code().name();
      fills = Conversions.toLegFills(outcome.fills());
    } else if (error != null) {
      result = toResult(error);
      reason = result == Request.Result.REFUSED ? error.name() : "";
    }
    writer.writeRequest(
        new Request(
            Conversions.toGroupKey(id, markets.get()),
            kind,
            client,
            node,
            id.computeShard(shardCount),
            legs,
            scheduledMicros,
            sentMicros,
            answeredMicros,
            result,
            reason,
            fills,
            lookedUp));
  }

  private static Request.Result toResult(ErrorCode error) {
    return switch (error) {
      case UNKNOWN -> Request.Result.UNKNOWN;
      case NOT_FOUND -> Request.Result.NOT_FOUND;
      case CONFLICT -> Request.Result.CONFLICT;
      default -> Request.Result.REFUSED;
    };
  }
}
