package io.leglock.operations;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ClusterConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Assigns each host's ports consecutively from a base port. */
public final class PortAllocator {
  private static final int FIRST_PORT = 10_000;
  private static final int LAST_PORT = 65_535;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final String DEFAULT_EPHEMERAL_RANGE = "32768 65535";
  private static final int MAX_ATTEMPT_COUNT = 1_000;

  /**
   * A UDP socket reserves the TCP port of the same number against other allocators until this JVM
   * exits, so that clusters can start at the same time.
   */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private final int basePort;
  private final Map<String, Integer> allocatedCounts = new HashMap<>();

  PortAllocator(int basePort) {
    this.basePort = basePort;
  }

  /** Returns the first of {@code count} consecutive ports on {@code host}. */
  int allocatePorts(String host, int count) {
    return basePort + allocatedCounts.merge(host, count, Integer::sum) - count;
  }

  /**
   * Returns the first of {@code count} consecutive ports that are free on loopback. The choice is
   * random, so that it is unlikely to overlap a cluster that is stopped.
   */
  public static int findFreePorts(int count, Set<Integer> excludedPorts) {
    FieldChecks.requireRange("port count", count, 1, LAST_PORT - FIRST_PORT - 1);
    IntPredicate isEphemeral = readEphemeralRange();
    Random random = new Random();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      // On some machines the ephemeral range covers every port.
      boolean allowsEphemeral = attempt >= MAX_ATTEMPT_COUNT / 2;
      int first = random.nextInt(FIRST_PORT, LAST_PORT - count);
      if (IntStream.range(first, first + count)
          .allMatch(
              port ->
                  (allowsEphemeral || !isEphemeral.test(port))
                      && !excludedPorts.contains(port)
                      && tryReservePort(port))) {
        return first;
      }
    }
    throw new ClusterException("found no range of " + count + " free loopback ports");
  }

  /** An outgoing connection can take a port of this range while its process is down. */
  private static IntPredicate readEphemeralRange() {
    String range;
    try {
      range = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0);
    } catch (IOException e) {
      range = DEFAULT_EPHEMERAL_RANGE;
    }
    int[] bounds = Arrays.stream(range.split("\\s+")).mapToInt(Integer::parseInt).toArray();
    return port -> bounds[0] <= port && port <= bounds[1];
  }

  /** Keeps other allocators off the ports of {@code config} while its processes are down. */
  public static void reservePorts(ClusterConfig config) {
    config.listProcesses().stream()
        .flatMap(process -> process.listPorts(config.laneCount()).stream())
        .forEach(PortAllocator::tryBindReservation);
  }

  private static boolean tryBindReservation(int port) {
    try {
      return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
  }

  /** The reservation comes first, because the TCP probe could fail the bind of the port's owner. */
  private static boolean tryReservePort(int port) {
    if (!tryBindReservation(port)) {
      return false;
    }
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
