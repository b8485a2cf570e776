package io.leglock.checker.remote;

import io.leglock.checker.format.ByteWriter;
import io.leglock.checker.partition.AuditInput;
import io.leglock.checker.partition.BlockSink;
import io.leglock.checker.partition.Partitioner;
import io.leglock.checker.partition.Workers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Streams the records of one host to the checkers. Each group's hash selects one of them. */
public final class RecordSender implements BlockSink {

  private final List<InetSocketAddress> checkers;
  private final String name;
  private final Credentials credentials;
  private final Map<Integer, Link> links = new ConcurrentHashMap<>();

  /** All senders list {@code checkers} in the same order, and each has its own {@code name}. */
  public RecordSender(List<InetSocketAddress> checkers, String name, Credentials credentials) {
    checkers.forEach(credentials::requireSecureAddress);
    this.checkers = checkers;
    this.name = name;
    this.credentials = credentials;
  }

  /** Returns once every checker has confirmed its records. Waits for checkers that start late. */
  public void sendInputs(List<AuditInput> inputs, Duration timeout) throws IOException {
    try (SocketGroup sockets = new SocketGroup(timeout)) {
      try {
        Workers.runTasks(
            checkers.size(),
            (worker, index) -> runOnChecker(index, () -> openLink(index, sockets)));
        Partitioner.partitionAll(inputs, () -> Partitioner.forCheckers(this, checkers.size()));
        Workers.runTasks(
            checkers.size(),
            (worker, index) -> runOnChecker(index, () -> finishLink(getLink(index))));
      } catch (IOException e) {
        throw sockets.isClosed()
            ? new IOException(
                "sending exceeded the timeout of " + timeout.toSeconds() + " s: " + e.getMessage(),
                e)
            : e;
      }
    }
  }

  @Override
  public void addBlock(int checkerIndex, ByteWriter block) throws IOException {
    Link link = getLink(checkerIndex);
    synchronized (link) {
      runOnChecker(checkerIndex, () -> link.output.writeBlock(block));
    }
  }

  private interface LinkOperation {
    void run() throws IOException, InterruptedException;
  }

  private void runOnChecker(int index, LinkOperation operation) throws IOException {
    try {
      operation.run();
    } catch (InterruptedException e) {
      throw Workers.toIoException(e);
    } catch (IOException e) {
      InetSocketAddress address = checkers.get(index);
      throw new IOException(
          "checker " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage(),
          e);
    }
  }

  private Link getLink(int index) {
    return Objects.requireNonNull(links.get(index));
  }

  private void openLink(int index, SocketGroup sockets) throws IOException, InterruptedException {
    links.put(
        index,
        Link.connectSender(
            checkers.get(index),
            credentials,
            name,
            Link.formatPosition(index, checkers.size()),
            sockets));
  }

  private static void finishLink(Link link) throws IOException {
    link.output.finishStream();
    if (link.input.readBlock() != null) {
      throw new IOException("received a block: expected the end marker");
    }
  }
}
