package io.leglock.participant.link;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Requests consecutive pages from one shard, and repeats each request until it is answered. */
public final class PageRequester {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ShardLink link;
  private ReplayRequest request;

  /** The replica that sent the last page, until the next request has been sent through it. */
  private @Nullable Address route;

  private boolean isRetry;
  private long nextRequestNs;

  public PageRequester(ShardLink link, ReplayRequest request) {
    this.link = link;
    this.request = request;
  }

  /** Returns whether {@code page} answers the pending request. */
  public boolean isExpected(ReplayPage page) {
    return page.incarnation() == request.incarnation() && page.position() == request.position();
  }

  /** Makes the request for {@code position} due. {@code sender} has just answered for the shard. */
  public void advanceTo(long position, Address sender) {
    request = request.advanceTo(position);
    route = sender;
    nextRequestNs = 0;
  }

  /** Makes the pending request due, for the leader alone. */
  public void resetRetryTimer() {
    isRetry = false;
    nextRequestNs = 0;
  }

  long getPosition() {
    return request.position();
  }

  public long getDeadlineNs() {
    return nextRequestNs;
  }

  /**
   * Sends the pending request if it is due, and returns whether it was.
   *
   * @param mayRelay whether a retry also goes through the followers
   */
  public boolean trySendRequest(boolean mayRelay, long nowNs) {
    if (nowNs < nextRequestNs) {
      return false;
    }
    if (route == null) {
      link.send(request, isRetry && mayRelay);
    } else {
      link.sendVia(route, request);
    }
    route = null;
    isRetry = true;
    nextRequestNs = nowNs + RETRY_INTERVAL_NS;
    return true;
  }
}
