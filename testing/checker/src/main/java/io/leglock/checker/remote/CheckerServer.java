package io.leglock.checker.remote;

import io.leglock.checker.Checker;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.partition.PartitionStore;
import io.leglock.checker.partition.Partitioner;
import io.leglock.checker.partition.Resources;
import io.leglock.checker.partition.Workers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One checker process of a distributed audit. It audits its share of the groups once, then ends.
 */
public final class CheckerServer {
  private static final int MAX_EXTRA_CONNECTIONS = 64;

  private final List<InetSocketAddress> checkers;
  private final int index;
  private final int senderCount;
  private final Credentials credentials;
  private final Set<String> senderNames = new TreeSet<>();
  private final Set<String> unfinishedNames = new TreeSet<>();
  private @Nullable IOException failure;

  /** Creates the checker at {@code index} of {@code checkers}. */
  public CheckerServer(
      List<InetSocketAddress> checkers, int index, int senderCount, Credentials credentials) {
    if (index < 0 || index >= checkers.size()) {
      throw new IllegalArgumentException(
          "index " + index + " is outside 0 to " + (checkers.size() - 1));
    }
    if (senderCount < 1) {
      throw new IllegalArgumentException("the sender count " + senderCount + " must be at least 1");
    }
    credentials.requireSecureAddress(checkers.get(index));
    this.checkers = checkers;
    this.index = index;
    this.senderCount = senderCount;
    this.credentials = credentials;
  }

  /** Receives the complete stream of every sender within {@code timeout}, then audits. */
  public PartialResult runAudit(AuditSettings settings, Resources resources, Duration timeout)
      throws IOException {
    try (PartitionStore store = new PartitionStore(resources, 0)) {
      List<Partitioner> partitioners =
          Stream.generate(() -> Partitioner.forStore(store)).limit(Workers.COUNT).toList();
      acceptSenders(partitioners, timeout);
      List<String> senders = requireAllSenders(timeout);
      for (Partitioner partitioner : partitioners) {
        partitioner.flush();
      }
      if (store.getEndPartition() < PartitionStore.PARTITION_COUNT) {
        throw new IOException(
            "the records exceed the temporary disk limit of "
                + resources.maxDiskBytes()
                + " bytes: use more checkers");
      }
      return new PartialResult(
          index,
          checkers.size(),
          senders,
          settings,
          Checker.auditStore(store, settings, resources));
    }
  }

  private void acceptSenders(List<Partitioner> partitioners, Duration timeout) throws IOException {
    try (SocketGroup sockets = new SocketGroup(timeout)) {
      try {
        ServerSocket listener = sockets.register(new ServerSocket());
        listener.bind(checkers.get(index), senderCount + MAX_EXTRA_CONNECTIONS);
        for (int next = 0; ; next = (next + 1) % partitioners.size()) {
          Socket socket = sockets.register(listener.accept());
          Partitioner partitioner = partitioners.get(next);
          if (sockets.getSocketCount() > senderCount + MAX_EXTRA_CONNECTIONS) {
            sockets.closeSocket(socket);
          } else {
            new Thread(() -> serveConnection(socket, partitioner, sockets), "checker-link").start();
          }
        }
      } catch (IOException e) {
        if (!sockets.isClosed()) {
          throw new IOException(
              "cannot listen on " + checkers.get(index) + ": " + e.getMessage(), e);
        }
      }
    }
  }

  private void serveConnection(Socket socket, Partitioner partitioner, SocketGroup sockets) {
    String name = null;
    boolean isDone = false;
    try {
      Link link = new Link(socket, credentials, false);
      name = link.acceptSender(this::registerSender);
      link.input.readRemainingBlocks(
          block -> {
            synchronized (partitioner) {
              partitioner.addEncodedRecords(block);
            }
          });
      link.output.finishStream();
      isDone = finishSender(name);
    } catch (IOException | RuntimeException e) {
      // A refused connection added no record, so it does not affect the audit.
      if (name != null && !sockets.isClosed()) {
        recordFailure(new IOException("sender " + name + ": " + e.getMessage(), e));
        isDone = true;
      }
    }
    sockets.closeSocket(socket);
    if (isDone) {
      sockets.close();
    }
  }

  /** Returns why the sender is refused, or null. */
  private synchronized @Nullable String registerSender(String name, String position) {
    String ownPosition = Link.formatPosition(index, checkers.size());
    if (!position.equals(ownPosition)) {
      return "this is " + ownPosition + ", but the sender lists it as " + position;
    }
    if (senderNames.contains(name)) {
      return "sender " + name + " has already connected";
    }
    if (senderNames.size() == senderCount) {
      return "all " + senderCount + " expected senders have already connected";
    }
    senderNames.add(name);
    unfinishedNames.add(name);
    return null;
  }

  /** Returns whether {@code name} was the last sender. */
  private synchronized boolean finishSender(String name) {
    unfinishedNames.remove(name);
    return senderNames.size() == senderCount && unfinishedNames.isEmpty();
  }

  private synchronized void recordFailure(IOException error) {
    failure = Objects.requireNonNullElse(failure, error);
  }

  private synchronized List<String> requireAllSenders(Duration timeout) throws IOException {
    if (failure != null) {
      throw failure;
    }
    if (senderNames.size() < senderCount || !unfinishedNames.isEmpty()) {
      throw new IOException(
          "at the timeout of %d s, %d of %d senders had connected; unfinished senders: %s"
              .formatted(timeout.toSeconds(), senderNames.size(), senderCount, unfinishedNames));
    }
    return List.copyOf(senderNames);
  }
}
