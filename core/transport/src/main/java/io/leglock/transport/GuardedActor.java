package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.LoopMeter;
import io.leglock.protocol.message.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an actor's exceptions away from Netty, which would log them and carry on. After the first
 * failure the actor is never called again.
 */
final class GuardedActor implements Actor {
  private final Runnable eventListener;
  private final LoopMeter loopMeter = new LoopMeter();
  private @Nullable Actor delegate;
  private @Nullable Throwable failure;

  /** {@code eventListener} runs at each event after which the actor must be polled. */
  GuardedActor(Runnable eventListener) {
    this.eventListener = eventListener;
  }

  void setDelegate(Actor actor) {
    delegate = actor;
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    if (delegate != null) {
      delegate.onInputDelay(delayNs, nowNs);
    }
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    eventListener.run();
    loopMeter.onEvent(nowNs);
    try {
      if (delegate != null) {
        delegate.onMessage(sender, message, nowNs);
      }
    } catch (Throwable e) {
      recordFailure(e);
    }
  }

  @Override
  public boolean acceptsEncodedMessages() {
    return delegate != null && delegate.acceptsEncodedMessages();
  }

  @Override
  public void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {
    runTask(
        () -> Objects.requireNonNull(delegate).onConnectionRefused(peer, reason, detail, nowNs));
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    runTask(() -> Objects.requireNonNull(delegate).onDisconnect(peer, nowNs));
  }

  @Override
  public void onInputEnd(long nowNs) {
    loopMeter.onEvent(nowNs);
    if (delegate != null) {
      delegate.onInputEnd(nowNs);
    }
  }

  /** The host calls this directly, so an exception needs no guard. */
  @Override
  public long poll(long nowNs) {
    return delegate == null ? NO_DEADLINE : delegate.poll(nowNs);
  }

  /** Call it once the output of a batch of events is written. */
  void finishIteration(long nowNs) {
    if (delegate != null) {
      delegate.onStandingDelay(loopMeter.finishIteration(nowNs));
    }
  }

  void runTask(Runnable task) {
    eventListener.run();
    try {
      if (delegate != null) {
        task.run();
      }
    } catch (Throwable e) {
      recordFailure(e);
    }
  }

  void recordFailure(Throwable cause) {
    if (delegate != null) {
      failure = cause;
    }
    detachDelegate();
  }

  void detachDelegate() {
    if (delegate != null) {
      delegate = null;
      eventListener.run();
    }
  }

  boolean isRunning() {
    return delegate != null;
  }

  @Nullable Throwable getFailure() {
    return failure;
  }
}
