package io.leglock.server;

import io.leglock.server.config.ClusterConfig;
import io.leglock.server.config.ProcessConfig;
import io.leglock.server.config.YamlFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a coordinator node's config to processes that missed a revision while they were down. Each
 * second it checks one random coordinator node and one random venue.
 */
final class ConfigGossip implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigGossip.class);

  private final ServerContext context;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "config-gossip"));
  private final Random random = new Random();
  private final Map<String, Long> knownRevisions = new HashMap<>();
  private @Nullable ClusterHttpClient http;

  @SuppressWarnings("FutureReturnValueIgnored")
  ConfigGossip(ServerContext context) {
    this.context = context;
    executor.scheduleWithFixedDelay(this::updateRandomPeers, 1, 1, TimeUnit.SECONDS);
  }

  private void updateRandomPeers() {
    ClusterConfig config = context.configStore.getConfig();
    for (List<ProcessConfig> processes : List.of(config.coordinators(), config.venues())) {
      List<ProcessConfig> unconfirmed =
          processes.stream()
              .filter(
                  peer ->
                      knownRevisions.getOrDefault(peer.name(), ClusterConfig.FIRST_REVISION)
                          < config.revision())
              .toList();
      if (!unconfirmed.isEmpty()) {
        updatePeer(config, unconfirmed.get(random.nextInt(unconfirmed.size())));
      }
    }
  }

  private void updatePeer(ClusterConfig config, ProcessConfig peer) {
    try {
      if (http == null) {
        http = new ClusterHttpClient(context.directory, config, context::readServiceToken);
      }

      if (http.fetchConfigRevision(peer) < config.revision()) {
        http.sendCommand(peer, ConfigStore.PUSH_PATH, YamlFiles.formatValue(config));
      }
      knownRevisions.put(peer.name(), config.revision());
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("cannot update the config of {}: {}", peer.name(), e.getMessage());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
