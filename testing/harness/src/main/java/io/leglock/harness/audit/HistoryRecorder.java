package io.leglock.harness.audit;

import io.leglock.checker.format.HistoryWriter;
import io.leglock.checker.format.RequestEncoder;
import io.leglock.checker.model.Request;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the finished requests of one client thread as a history file. Times are Unix
 * microseconds, and {@code node} is the coordinator that was asked first, or -1.
 */
public final class HistoryRecorder implements Closeable {
  private final HistoryWriter writer;
  private final int client;
  private final int followedAccount;
  private final int shardCount;
  private final Supplier<Markets> markets;

  /** Creates {@code file}. The {@code client} number must be unique among all hosts of the run. */
  public HistoryRecorder(Path file, int client, int shardCount) throws IOException {
    this(file, client, shardCount, () -> Markets.NUMBERED);
  }

  /** {@code markets} must define every group that is recorded. */
  public HistoryRecorder(Path file, int client, int shardCount, Supplier<Markets> markets)
      throws IOException {
    this(new HistoryWriter(file), client, Request.NO_ACCOUNT, shardCount, markets);
  }

  private HistoryRecorder(
      HistoryWriter writer,
      int client,
      int followedAccount,
      int shardCount,
      Supplier<Markets> markets) {
    this.writer = writer;
    this.client = client;
    this.followedAccount = followedAccount;
    this.shardCount = shardCount;
    this.markets = markets;
  }

  /**
   * Returns a recorder for another client of the same thread, which shares this one's file.
   *
   * @param newFollowedAccount as in {@link Request#followedAccount}
   */
  public HistoryRecorder forClient(int newClient, int newFollowedAccount) {
    return new HistoryRecorder(writer, newClient, newFollowedAccount, shardCount, markets);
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
    RequestEncoder encoder = beginRequest(group.id(), scheduledMicros, sentMicros, answeredMicros);
    writeGroup(encoder, resubmit ? Request.Kind.RESUBMIT : Request.Kind.SUBMIT, node, group);
    endRequest(encoder, outcome, error, lookedUp);
  }

  /** Records an outcome that arrived on the stream of the followed account. */
  public void recordStreamEvent(Group group, Outcome outcome, long receivedMicros) {
    RequestEncoder encoder =
        beginRequest(group.id(), receivedMicros, receivedMicros, receivedMicros);
    writeGroup(encoder, Request.Kind.STREAM, /* node= */ -1, group);
    endRequest(encoder, outcome, null, /* lookedUp= */ false);
  }

  /** Records a status read. With neither {@code outcome} nor {@code error} it was PENDING. */
  public void recordStatus(
      GroupId id,
      int node,
      long sentMicros,
      long answeredMicros,
      @Nullable Outcome outcome,
      @Nullable ErrorCode error) {
    RequestEncoder encoder = beginRequest(id, sentMicros, sentMicros, answeredMicros);
    encoder.writeHeader(Request.Kind.STATUS, client, node, id.computeShard(shardCount), 0);
    endRequest(encoder, outcome, error, /* lookedUp= */ false);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private RequestEncoder beginRequest(
      GroupId id, long scheduledMicros, long sentMicros, long answeredMicros) {
    RequestEncoder encoder = writer.beginRequest();
    UUID uuid = id.findUuid();
    if (uuid != null && id.tradeDate() == null && !Catalog.isNamed(id.account())) {
      encoder.writeKey(id.account(), uuid);
    } else {
      encoder.writeKey(Conversions.toGroupKey(id, markets.get()));
    }
    return encoder.writeTimes(scheduledMicros, sentMicros, answeredMicros);
  }

  private void writeGroup(RequestEncoder encoder, Request.Kind kind, int node, Group group) {
    List<Leg> legs = group.legs();
    encoder.writeHeader(kind, client, node, group.id().computeShard(shardCount), legs.size());
    for (int index = 0; index < legs.size(); index++) {
      Leg leg = legs.get(index);
      boolean isBuy = leg.side() == Side.BUY;
      if (group.maxNetCost() == null
          && !Catalog.isNamed(leg.symbol())
          && (isBuy || leg.side() == Side.SELL)) {
        encoder.writeLeg(leg.venue(), leg.symbol(), isBuy, leg.quantity(), leg.limitTicks());
      } else {
        encoder.writeLeg(Conversions.toOrderLeg(index, leg.venue(), leg, group, markets.get()));
      }
    }
  }

  private void endRequest(
      RequestEncoder encoder,
      @Nullable Outcome outcome,
      @Nullable ErrorCode error,
      boolean lookedUp) {
    if (outcome != null) {
      writeOutcome(encoder, outcome);
    } else if (error != null) {
      Request.Result result = toResult(error);
      encoder.writeResult(result, result == Request.Result.REFUSED ? error.name() : "", 0);
    } else {
      encoder.writeResult(Request.Result.PENDING, "", 0);
    }
    encoder.writeFlags(lookedUp, followedAccount, getDecidedMicros(outcome));
    writer.endRequest();
  }

  /** An outcome with no submitter was rebuilt from ledgers, and has the time of an execution. */
  private static long getDecidedMicros(@Nullable Outcome outcome) {
    return outcome == null || !outcome.isCommitted() || outcome.getSubmittedBy() == null
        ? Request.NO_TIME
        : Objects.requireNonNull(outcome.provenance()).decidedAtMs() * 1_000;
  }

  private static void writeOutcome(RequestEncoder encoder, Outcome outcome) {
    AbortReason reason = outcome.abortReason();
    List<Fill> fills = outcome.fills();
    encoder.writeResult(
        reason == null ? Request.Result.COMMITTED : Request.Result.ABORTED,
        reason == null ? "" : reason.code().name(),
        fills.size());
    for (int index = 0; index < fills.size(); index++) {
      Fill fill = fills.get(index);
      if (fill.units().equals(Units.NUMBERED)) {
        encoder.writeFill(fill.legIndex(), fill.quantity(), fill.priceTicks());
      } else {
        encoder.writeFill(Conversions.toLegFill(fill));
      }
    }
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
