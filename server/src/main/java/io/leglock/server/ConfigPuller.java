package io.leglock.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.leglock.server.config.ClusterConfig;
import io.leglock.server.config.ProcessConfig;
import io.leglock.server.config.YamlFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the coordinator nodes in turn for a newer config. Nothing is pushed to a gateway process, so
 * while its own node is down it would otherwise accept revoked tokens.
 */
final class ConfigPuller implements AutoCloseable {
  /** Gives the holder of an admin token the node's {@code cluster.yaml}, as a JSON string. */
  static final String PATH = "/v1/config/pull";

  private static final Logger LOG = LoggerFactory.getLogger(ConfigPuller.class);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "config-puller"));
  private final ConfigStore store;
  private final ClusterHttpClient http;
  private int nodeIndex;

  @SuppressWarnings("FutureReturnValueIgnored")
  ConfigPuller(ServerContext context) {
    store = context.configStore;
    http = new ClusterHttpClient(context.directory, store.getConfig(), context::readServiceToken);
    executor.scheduleWithFixedDelay(this::pullFromNextNode, 0, 1, TimeUnit.SECONDS);
  }

  static byte[] encodeResponse(ClusterConfig config) {
    return new TextNode(YamlFiles.formatValue(config)).toString().getBytes(StandardCharsets.UTF_8);
  }

  private void pullFromNextNode() {
    ClusterConfig config = store.getConfig();
    List<ProcessConfig> nodes =
        config.coordinators().stream().filter(node -> !node.drained()).toList();
    nodeIndex = (nodeIndex + 1) % nodes.size();
    ProcessConfig node = nodes.get(nodeIndex);
    try {
      if (http.fetchConfigRevision(node) > config.revision()) {
        String text = new ObjectMapper().readValue(http.sendCommand(node, PATH, ""), String.class);
        store.acceptPush(text.getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      LOG.debug("cannot read the config of {}: {}", node.name(), e.getMessage());
    } catch (IllegalArgumentException | UncheckedIOException e) {
      LOG.error("cannot apply the config of {}: {}", node.name(), e.getMessage());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
