package io.leglock.client;

/**
 * Receives a request's result exactly once, on the actor's thread. A request that fails locally has
 * its result before the call that made it returns.
 */
@FunctionalInterface
public interface ResultCallback {
  void onResult(GroupResult result, long nowNs);
}
