package io.leglock.harness.load;

import io.leglock.checker.model.Request;
import io.leglock.client.ClientSettings;
import io.leglock.client.ClientThreads;
import io.leglock.client.LeglockClient;
import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.TlsSettings;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One event loop of the load generator, with its clients, its driver and its history file. */
final class LoadThread implements Closeable {
  private record Client(int number, LeglockClient connection, @Nullable OutcomeStream stream) {}

  private final ClientThreads threads = new ClientThreads(1);
  private final List<Endpoint> seeds;
  private final @Nullable TlsSettings tls;
  private final Consumer<Throwable> failureHandler;
  private final List<Client> clients = new ArrayList<>();
  private final ActorHost driverHost;
  private @Nullable HistoryRecorder history;
  private boolean isPerAccount;

  LoadThread(List<Endpoint> seeds, @Nullable TlsSettings tls, Consumer<Throwable> failureHandler) {
    this.seeds = seeds;
    this.tls = tls;
    this.failureHandler = failureHandler;
    driverHost =
        new ActorHost(
            HostSettings.forClient(seeds),
            new Metrics(),
            failureHandler,
            threads.getEventThread(0));
  }

  /**
   * Adds a client of all accounts. The future completes once it has connected or its first request
   * has timed out, since a load may start on a cluster that is down.
   */
  CompletableFuture<?> addSharedClient(int number, ClientSettings settings) {
    LeglockClient connection = LeglockClient.connect(seeds, settings, tls, threads);
    clients.add(new Client(number, connection, null));
    return connection.getTopology().handle((topology, failure) -> number);
  }

  /**
   * Adds the client of {@code account}, in ascending order. The future completes once it follows
   * the account.
   */
  CompletableFuture<?> addAccountClient(int account, ClientSettings settings) {
    LeglockClient connection = LeglockClient.connect(seeds, settings, tls, threads);
    isPerAccount = true;
    OutcomeStream stream = new OutcomeStream(account, failureHandler);
    clients.add(new Client(account, connection, stream));
    connection.subscribeFeed(LeglockClient.LATEST_CURSOR, stream);
    return stream.getEstablished();
  }

  /** Starts the driver that {@code createDriver} returns. This thread closes {@code newHistory}. */
  <D extends ClientDriver> D startDriver(
      HistoryRecorder newHistory, RunClock clock, Function<ClientPool, D> createDriver) {
    history = newHistory;
    return driverHost.start(nowNs -> createDriver.apply(createPool(newHistory, clock)));
  }

  void executeTask(Runnable task) {
    driverHost.execute(task);
  }

  int getClientCount() {
    return clients.size();
  }

  Metrics getMetrics() {
    return threads.getMetrics();
  }

  @Override
  public void close() throws IOException {
    driverHost.close();
    clients.forEach(client -> client.connection().close());
    threads.close();
    if (history != null) {
      history.close();
    }
  }

  private ClientPool createPool(HistoryRecorder threadHistory, RunClock clock) {
    List<RecordingClient> recordingClients = new ArrayList<>();
    for (Client client : clients) {
      int followedAccount = client.stream() == null ? Request.NO_ACCOUNT : client.number();
      recordingClients.add(
          new RecordingClient(
              client.connection(),
              client.stream(),
              threadHistory.forClient(client.number(), followedAccount),
              clock,
              failureHandler));
    }
    return new ClientPool(
        recordingClients,
        isPerAccount ? clients.stream().mapToInt(Client::number).toArray() : null);
  }
}
