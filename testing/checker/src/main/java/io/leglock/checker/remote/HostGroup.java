package io.leglock.checker.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.leglock.checker.partition.Workers;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The hosts of one run, each connected to the first. They exchange values only at barriers that
 * every host reaches by itself. A failure of any host fails all, and interrupts the thread that
 * created the group. It is thread-safe.
 */
public final class HostGroup implements Closeable {
  private static final String FAILURE_KEY = "failure";
  private static final ObjectMapper MAPPER = PartialResult.MAPPER;

  /**
   * A host's arrival at the barrier {@code key}, or the first host's notice that all have arrived.
   */
  private record Message(String key, boolean shared, List<JsonNode> values) {}

  private final List<String> names;
  private final int index;
  private final SocketGroup sockets = new SocketGroup(Duration.ofDays(365));
  private final Map<Integer, Link> links = new ConcurrentHashMap<>();
  private final Map<String, SortedMap<Integer, Message>> arrivalsByKey = new HashMap<>();
  private final Map<String, CompletableFuture<List<JsonNode>>> barriersByKey = new HashMap<>();
  private @Nullable Thread owner = Thread.currentThread();
  private @Nullable String failure;

  /** Creates the member {@code index} of {@code names}. A group of one needs no connection. */
  public HostGroup(List<String> names, int index) {
    this.names = names;
    this.index = index;
  }

  /** Returns once every host has connected to the first, which listens on {@code address}. */
  public void connectHosts(InetSocketAddress address, Credentials credentials, Duration timeout)
      throws IOException, InterruptedException {
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> requireLinks(timeout));
    if (index != 0) {
      Link link = Link.connectSender(address, credentials, names.get(index), "", sockets);
      links.put(0, link);
      startThread(() -> receiveMessages(0, link));
      awaitHosts("connected");
      return;
    }
    try (ServerSocket listener = new ServerSocket()) {
      listener.bind(address, names.size());
      startThread(() -> acceptHosts(listener, credentials));
      awaitHosts("connected");
    } catch (BindException e) {
      throw new IOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
  }

  /** Returns once every host has reached the barrier {@code key}. Each key is used once. */
  public void awaitHosts(String key) {
    awaitValues(enterBarrier(key, false, null), JsonNode.class);
  }

  /** Enters the barrier {@code key} without blocking. {@code action} must not block or throw. */
  public void runAfterBarrier(String key, Runnable action) {
    CompletableFuture<?> unused = enterBarrier(key, false, null).thenRun(action);
  }

  private CompletableFuture<List<JsonNode>> enterBarrier(
      String key, boolean shared, @Nullable Object value) {
    Message message =
        new Message(
            key, shared, value == null ? List.of() : List.of(MAPPER.<JsonNode>valueToTree(value)));
    CompletableFuture<List<JsonNode>> barrier = new CompletableFuture<>();
    synchronized (this) {
      if (failure != null) {
        throw new UncheckedIOException(new IOException(failure));
      }
      barriersByKey.put(key, barrier);
    }
    if (index == 0) {
      onMessage(0, message);
    } else {
      sendMessage(message);
    }
    return barrier;
  }

  /** Returns the values that are not null, in the order of the hosts, on every host. */
  public <T> List<T> shareValues(String key, @Nullable T value, Class<T> type) {
    return awaitValues(enterBarrier(key, true, value), type);
  }

  /** Like {@link #shareValues}, but only the first host gets the values. */
  public <T> List<T> collectValues(String key, @Nullable T value, Class<T> type) {
    return awaitValues(enterBarrier(key, false, value), type);
  }

  /** Precedes the last barrier, after which the other hosts close their links. */
  public synchronized void expectExits() {
    owner = null;
  }

  /** Fails every host unless one has already failed, and returns the first failure. */
  public synchronized String reportFailure(String reason) {
    if (failure != null) {
      return failure;
    }
    failure = reason;
    sendMessage(new Message(FAILURE_KEY, true, List.of(TextNode.valueOf(reason))));
    barriersByKey
        .values()
        .forEach(barrier -> barrier.completeExceptionally(new IOException(reason)));
    if (owner != null) {
      owner.interrupt();
    }
    sockets.close();
    return reason;
  }

  @Override
  public void close() {
    expectExits();
    sockets.close();
  }

  private static <T> List<T> awaitValues(CompletableFuture<List<JsonNode>> barrier, Class<T> type) {
    try {
      return barrier.get().stream().map(value -> MAPPER.convertValue(value, type)).toList();
    } catch (InterruptedException e) {
      throw new UncheckedIOException(Workers.toIoException(e));
    } catch (ExecutionException e) {
      throw new UncheckedIOException(new IOException(e.getMessage(), e));
    }
  }

  private void requireLinks(Duration timeout) {
    List<String> missingNames =
        (index == 0 ? IntStream.range(1, names.size()) : IntStream.of(0))
            .filter(peer -> !links.containsKey(peer))
            .mapToObj(names::get)
            .toList();
    if (!missingNames.isEmpty()) {
      reportFailure("no connection with " + missingNames + " within " + timeout.toSeconds() + " s");
    }
  }

  private void acceptHosts(ServerSocket listener, Credentials credentials) {
    try {
      while (true) {
        Socket socket = sockets.register(listener.accept());
        if (sockets.getSocketCount() > 2 * names.size()) {
          sockets.closeSocket(socket);
        } else {
          startThread(() -> serveHost(socket, credentials));
        }
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        reportFailure(names.get(0) + " cannot accept a connection: " + e.getMessage());
      }
    }
  }

  private void serveHost(Socket socket, Credentials credentials) {
    try {
      Link link = new Link(socket, credentials, false);
      int peer =
          names.indexOf(
              link.acceptSender(
                  (name, position) ->
                      names.indexOf(name) > 0 && !links.containsKey(names.indexOf(name))
                          ? null
                          : "host "
                              + name
                              + " has already connected, or is not in the first host's list"));
      links.put(peer, link);
      receiveMessages(peer, link);
    } catch (IOException | IllegalArgumentException refused) {
      sockets.closeSocket(socket);
    }
  }

  private void receiveMessages(int peer, Link link) {
    try {
      while (true) {
        onMessage(peer, MAPPER.readValue(link.receiveMessage(), Message.class));
      }
    } catch (IOException | RuntimeException e) {
      reportFailure("lost the connection with " + names.get(peer) + ": " + e);
    }
  }

  private synchronized void onMessage(int sender, Message message) {
    if (message.key().equals(FAILURE_KEY)) {
      reportFailure(message.values().get(0).asText());
      return;
    }
    Message notice = message;
    if (index == 0) {
      SortedMap<Integer, Message> arrivals =
          arrivalsByKey.computeIfAbsent(message.key(), key -> new TreeMap<>());
      arrivals.put(sender, message);
      if (arrivals.size() < names.size()) {
        return;
      }
      arrivalsByKey.remove(message.key());
      notice =
          new Message(
              message.key(),
              message.shared(),
              arrivals.values().stream().flatMap(arrival -> arrival.values().stream()).toList());
      sendMessage(notice.shared() ? notice : new Message(notice.key(), false, List.of()));
    }
    Objects.requireNonNull(barriersByKey.remove(notice.key())).complete(notice.values());
  }

  private void sendMessage(Message message) {
    links.forEach(
        (peer, link) -> {
          try {
            link.sendMessage(MAPPER.writeValueAsBytes(message));
          } catch (IOException e) {
            reportFailure("cannot send to " + names.get(peer) + ": " + e);
          }
        });
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "host-link");
    thread.setDaemon(true);
    thread.start();
  }
}
