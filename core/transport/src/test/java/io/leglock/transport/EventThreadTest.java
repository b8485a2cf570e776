package io.leglock.transport;

import static io.leglock.transport.TestHosts.C0;
import static io.leglock.transport.TestHosts.takeNext;
import static io.leglock.transport.TestHosts.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.transport.RecordingActor.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class EventThreadTest {
  @RegisterExtension final TestHosts hosts = new TestHosts();
  private final EventThread thread = new EventThread("shared");

  @AfterEach
  void closeThread() {
    thread.close();
  }

  @Test
  void eachHostHasItsOwnConnectionAndFailsAlone() throws Exception {
    RecordingActor lane = hosts.startNode(C0);
    List<RecordingActor> clients =
        IntStream.range(0, 100).mapToObj(unused -> startClient(new RecordingActor())).toList();
    for (int index = 0; index < clients.size(); index++) {
      RecordingActor client = clients.get(index);
      client.sendMessage(client.host.getSeedAddresses().get(0), new Hello(index, "token", 0));
    }
    List<Delivery> hellos = new ArrayList<>();
    while (hellos.size() < clients.size()) {
      hellos.add(takeNext(lane.deliveries));
    }
    assertThat(lane.getConnectionCount()).isEqualTo(clients.size());

    clients.get(0).host.close();
    clients.get(1).host.execute(() -> Integer.parseInt("broken"));
    assertThat(takeNext(clients.get(1).failures)).isInstanceOf(NumberFormatException.class);
    waitUntil(() -> lane.disconnects.size() == 2);
    for (Delivery hello : hellos) {
      lane.sendMessage(hello.sender(), createReply(((Hello) hello.message()).requestId()));
    }

    for (int index = 2; index < clients.size(); index++) {
      assertThat(takeNext(clients.get(index).deliveries).message()).isEqualTo(createReply(index));
    }
    assertThat(clients.get(0).failures).isEmpty();
  }

  @Test
  void aBusyHostCausesNoPollOfAnIdleOne() throws Exception {
    AtomicInteger idlePollCount = new AtomicInteger();
    AtomicInteger busyPollCount = new AtomicInteger();
    startClient(
        new RecordingActor() {
          @Override
          public long poll(long nowNs) {
            idlePollCount.incrementAndGet();
            return NO_DEADLINE;
          }
        });
    startClient(
        new RecordingActor() {
          @Override
          public long poll(long nowNs) {
            busyPollCount.incrementAndGet();
            return nowNs + 10_000;
          }
        });

    waitUntil(() -> busyPollCount.get() > 2_000);

    // The idle host has one tick a second, and the wait has a timeout of a minute.
    assertThat(idlePollCount).hasValueLessThan(100);
  }

  @Test
  void closingTheThreadFailsItsHostsAndRefusesNewOnes() throws Exception {
    RecordingActor client = startClient(new RecordingActor());

    thread.close();

    assertThat(takeNext(client.failures)).hasMessage("the event thread shared is closed");
    client.host.close();
    assertThatThrownBy(() -> startClient(new RecordingActor()))
        .hasMessage("the event thread shared is closed");
  }

  private static Rejection createReply(long requestId) {
    return new Rejection(requestId, ErrorCode.INVALID, "reply");
  }

  private RecordingActor startClient(RecordingActor actor) {
    HostSettings settings = HostSettings.forClient(List.of(hosts.getEndpoint(C0)));
    actor.host = new ActorHost(settings, actor.metrics, actor.failures::add, thread);
    return actor.host.start(nowNs -> actor);
  }
}
