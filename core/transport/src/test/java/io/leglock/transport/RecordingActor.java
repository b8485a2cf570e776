package io.leglock.transport;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Records what its host delivers, for a test thread to read. */
class RecordingActor implements Actor {
  record Delivery(Address sender, Message message) {}

  record Refusal(ConnectionRefusal reason, String detail) {}

  final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
  final BlockingQueue<Address> disconnects = new LinkedBlockingQueue<>();
  final BlockingQueue<Refusal> refusals = new LinkedBlockingQueue<>();
  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final Metrics metrics = new Metrics();
  ActorHost host;

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    deliveries.add(new Delivery(sender, message.toRecord()));
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    disconnects.add(peer);
  }

  @Override
  public void onConnectionRefused(
      Address peer, ConnectionRefusal reason, String detail, long nowNs) {
    refusals.add(new Refusal(reason, detail));
  }

  @Override
  public long poll(long nowNs) {
    return NO_DEADLINE;
  }

  void sendMessage(Address receiver, Message message) {
    host.execute(() -> host.send(receiver, message));
  }

  long getConnectionCount() {
    return metrics.getGauge("link_connections").get();
  }

  void waitForError(LinkError error) throws InterruptedException {
    TestHosts.waitUntil(
        () -> metrics.getCounter("link_errors", "error", error.getLabel()).get() > 0);
  }
}
