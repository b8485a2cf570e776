package io.leglock.runtime;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.Route;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;

/**
 * Serves the {@link LedgerDigest} of stopped venues, each on its own HTTP port and certificate. It
 * holds the lock of each data directory, so no venue can start and outdate its digest.
 */
public final class LedgerDigestServer implements AutoCloseable {
  private final List<AutoCloseable> resources = new ArrayList<>();

  public void addVenue(ClusterDirectory directory, ProcessConfig venue, boolean usesTls)
      throws IOException {
    Path dataPath = directory.getDataDirectory(venue);
    FileChannel lockChannel =
        DurableFiles.openPrivateFile(
            dataPath.resolve(DurableFiles.LOCK_FILE),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    resources.add(lockChannel);
    if (lockChannel.tryLock() == null) {
      throw new IOException(
          "dataDirectory " + dataPath + " is in use: stop " + venue.name() + " first");
    }
    String digest = LedgerDigest.computeHex(dataPath.resolve(ServerContext.LEDGER_DIRECTORY));
    ApiResponse response =
        ApiResponse.ofBytes("text/plain", digest.getBytes(StandardCharsets.UTF_8));
    HttpServer http = new HttpServer(1);
    resources.add(0, http);
    http.bindPort(
        ServerContext.createHttpSettings(
            directory,
            venue,
            usesTls ? directory.loadNodeTls(venue.name()) : null,
            venue.httpPort()),
        new PolicySource.Fixed(new AccessPolicy(Map.of(), List.of())),
        new Metrics(),
        List.of(Route.ofConstant(LedgerDigest.PATH, response)));
  }

  @Override
  public void close() {
    CloseHelper.closeAll(resources);
  }
}
