package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.HttpStatusException;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.agrona.CloseHelper;

/**
 * Checks that no venue's process exists, and keeps those of this host from starting until it is
 * closed. A paused venue would act on its queued messages after the recovery has read its ledger.
 */
public final class StoppedVenues implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 3_000;

  private final ClusterDirectory directory;
  private final Map<String, FileChannel> lockByVenue = new HashMap<>();

  private enum PortUser {
    NONE,
    DIGEST_SERVER,
    VENUE
  }

  public StoppedVenues(ClusterDirectory directory) {
    this.directory = directory;
  }

  /** Throws for all venues of {@code config} that may run. It can be repeated. */
  public void requireStopped(ClusterConfig config) throws IOException {
    ClusterHttpClient http = new ClusterHttpClient(directory, config, directory::readCallerToken);
    List<String> runningVenues = new ArrayList<>();
    for (ProcessConfig venue : config.venues()) {
      PortUser user = findPortUser(http, venue);
      // The digest server holds the lock itself.
      if (user == PortUser.VENUE || (user == PortUser.NONE && !tryLockDataDirectory(venue))) {
        runningVenues.add(venue.name());
      }
    }
    if (!runningVenues.isEmpty()) {
      throw new ClusterException(
          "stop the venues first: leglock cluster down --only " + String.join(",", runningVenues));
    }
  }

  private static PortUser findPortUser(ClusterHttpClient http, ProcessConfig venue) {
    try {
      http.sendQuery(venue, "/health");
      return PortUser.VENUE;
    } catch (HttpStatusException e) {
      return e.getStatusCode() == HttpURLConnection.HTTP_NOT_FOUND
          ? PortUser.DIGEST_SERVER
          : PortUser.VENUE;
    } catch (IOException e) {
      // The kernel accepts connections for a paused process.
      return e.getCause() instanceof TimeoutException && acceptsConnection(venue)
          ? PortUser.VENUE
          : PortUser.NONE;
    }
  }

  private static boolean acceptsConnection(ProcessConfig venue) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(venue.host(), venue.httpPort()), CONNECT_TIMEOUT_MS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns false if another process has the lock. */
  private boolean tryLockDataDirectory(ProcessConfig venue) throws IOException {
    Path dataPath = directory.getDataDirectory(venue);
    if (lockByVenue.containsKey(venue.name())
        || !Files.isWritable(dataPath)
        || directory.hasDataOfAnotherProcess(venue)) {
      return true;
    }
    FileChannel channel =
        DurableFiles.openPrivateFile(
            dataPath.resolve(DurableFiles.LOCK_FILE),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      return false;
    }
    lockByVenue.put(venue.name(), channel);
    return true;
  }

  @Override
  public void close() {
    CloseHelper.closeAll(lockByVenue.values());
  }
}
