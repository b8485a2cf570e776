package io.leglock.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leglock.client.FeedBatch;
import io.leglock.client.RequestFailedException;
import io.leglock.gateway.stream.FeedSink;
import io.leglock.gateway.stream.FeedStream;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.ResponseStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a feed stream as server-sent events. Each batch is one event whose ID is its cursor, so a
 * client that resumes after a broken event neither loses nor repeats an outcome.
 */
final class EventStream implements FeedSink {
  /** A worker encodes a larger batch, which would delay the event loop's other connections. */
  private static final int MAX_INLINE_BYTES = 8 << 10;

  private final ResponseStream response;
  private final String token;
  private final Grant grant;
  private final PolicySource policy;
  private final Executor workers;

  /** In the order of their batches. While it has any, the feed adds only those it has begun. */
  private final Queue<CompletableFuture<byte[]>> events = new ArrayDeque<>();

  private @Nullable AccessPolicy checkedPolicy;
  private @Nullable FeedStream feed;

  EventStream(ResponseStream response, ApiRequest request, PolicySource policy, Executor workers) {
    this.response = response;
    this.policy = policy;
    this.workers = workers;
    token = request.token;
    grant = request.grant;
  }

  void attachFeed(FeedStream openFeed) {
    feed = openFeed;
    response.setWritabilityListener(openFeed::onWritable);
    var unused = response.getCloseFuture().thenRun(openFeed::close);
  }

  @Override
  public boolean isWritable() {
    return events.isEmpty() && response.isWritable();
  }

  @Override
  public void onBatch(FeedEntries entries, String cursor, boolean atEnd) {
    if (!checkToken() || (entries.getByteCount() == 0 && !isWritable())) {
      return;
    }
    CompletableFuture<byte[]> event =
        CompletableFuture.supplyAsync(
            () -> encodeBatch(new FeedBatch(entries.decodeGroups(), cursor, atEnd)),
            entries.getByteCount() > MAX_INLINE_BYTES ? this::runOnWorker : Runnable::run);
    events.add(event);
    if (event.isDone()) {
      writeEvents();
    } else {
      var unused =
          event.whenCompleteAsync((bytes, failure) -> writeEvents(), response.getEventLoop());
    }
  }

  @Override
  public void onInterruption(String reason) {
    if (checkToken() && isWritable()) {
      response.writeBytes(
          encodeProblem("interruption", new ProblemException(ErrorCode.NO_QUORUM, reason)));
    }
  }

  @Override
  public void onFailure(RequestFailedException failure) {
    endWithError(failure);
  }

  void endWithError(Throwable failure) {
    if (feed != null) {
      feed.close();
    }
    events.clear();
    ProblemException problem = ProblemException.ofFailure(failure);
    response.endWithError(problem.toResponse(), encodeProblem("failure", problem));
  }

  private void runOnWorker(Runnable task) {
    try {
      workers.execute(task);
    } catch (RejectedExecutionException e) {
      task.run();
    }
  }

  private void writeEvents() {
    while (!events.isEmpty() && events.element().isDone()) {
      try {
        response.writeBytes(events.remove().join());
      } catch (RuntimeException e) {
        endWithError(e);
      }
    }
    if (feed != null) {
      feed.onWritable();
    }
  }

  /** Ends the stream if it returns false. */
  @SuppressWarnings("ReferenceEquality") // An equal policy only costs a second check.
  private boolean checkToken() {
    AccessPolicy currentPolicy = policy.getPolicy();
    if (currentPolicy != checkedPolicy) {
      Grant currentGrant = currentPolicy.findGrant(token);
      if (!grant.equals(currentGrant)) {
        endWithError(
            currentGrant == null
                ? new ProblemException(ErrorCode.UNAUTHENTICATED, "the bearer token is unknown")
                : new ProblemException(ErrorCode.NO_QUORUM, "the token's grant has changed"));
        return false;
      }
      checkedPolicy = currentPolicy;
    }
    return true;
  }

  private byte[] encodeBatch(FeedBatch batch) {
    return encodeEvent(
        "id: " + batch.cursor(),
        ApiResponse.encodeJson(out -> FeedRoutes.writeBatch(out, batch, policy.getMarkets())));
  }

  private static byte[] encodeProblem(String eventType, ProblemException problem) {
    return encodeEvent("event: " + eventType, problem.encodeBody());
  }

  /** {@code jsonLine} has one line feed, at its end. */
  private static byte[] encodeEvent(String field, byte[] jsonLine) {
    ByteArrayOutputStream event = new ByteArrayOutputStream(field.length() + jsonLine.length + 16);
    event.writeBytes((field + "\ndata: ").getBytes(UTF_8));
    event.writeBytes(jsonLine);
    event.write('\n');
    return event.toByteArray();
  }
}
