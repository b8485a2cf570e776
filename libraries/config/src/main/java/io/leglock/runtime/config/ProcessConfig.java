package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.group.NameFormat;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator node, venue or gateway.
 *
 * @param host the DNS name or IP address at which the process listens and is reached
 * @param port the binary protocol's port; a coordinator node uses {@code laneCount} ports from it
 * @param fixPort the FIX port of a coordinator node or a gateway, or 0 for none
 * @param zone the failure domain of {@code host}
 * @param drained whether the placement keeps replicas off this coordinator node, or clients off
 *     this gateway
 * @param spare whether this coordinator node has no replica, and takes over those of a silent node
 * @param dataDirectory overrides {@code data/NAME}; relative to the config file
 * @param settings the fields in which a venue differs from the default {@code VenueConfig}
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record ProcessConfig(
    String name,
    String host,
    int port,
    int httpPort,
    int fixPort,
    @Nullable String zone,
    boolean drained,
    boolean spare,
    @Nullable String dataDirectory,
    Map<String, Object> settings) {
  public static final int MAX_PORT = 65_535;

  /** Creates a process that is no spare. */
  public ProcessConfig(
      String name,
      String host,
      int port,
      int httpPort,
      int fixPort,
      @Nullable String zone,
      boolean drained,
      @Nullable String dataDirectory,
      Map<String, Object> settings) {
    this(
        name,
        host,
        port,
        httpPort,
        fixPort,
        zone,
        drained,
        /* spare= */ false,
        dataDirectory,
        settings);
  }

  public ProcessConfig {
    requirePresent("name", name);
    validateHost(host);
    requireRange("port", port, 1, MAX_PORT);
    requireRange("httpPort", httpPort, 1, MAX_PORT);
    requireRange("fixPort", fixPort, 0, MAX_PORT);
    if (spare && getNameFormat(name) != NameFormat.COORDINATOR) {
      throw new IllegalArgumentException(
          "spare is true for " + name + ": expected only a coordinator node to be a spare");
    }
    settings = Objects.requireNonNullElse(settings, Map.of());
    if (!settings.isEmpty()) {
      parseSettings(settings);
    }
  }

  public static void validateHost(String host) {
    requirePresent("host", host);
    if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*") && !NetUtil.isValidIpV6Address(host)) {
      throw new IllegalArgumentException(
          "host \"" + host + "\" is neither a DNS name nor an IP address");
    }
  }

  /** Decides from the text alone, so that every host reaches the same answer. */
  public static boolean isLoopback(String host) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    return address == null ? host.equalsIgnoreCase("localhost") : address.isLoopbackAddress();
  }

  public boolean isCoordinator() {
    return getRole().equals("coordinator");
  }

  public boolean isVenue() {
    return getRole().equals("venue");
  }

  public boolean isGateway() {
    return getRole().equals("gateway");
  }

  /** Returns {@code coordinator}, {@code venue} or {@code gateway}. */
  public String getRole() {
    return getRoleOf(name);
  }

  /** Like {@link #getRole}, for the process {@code processName}. */
  public static String getRoleOf(String processName) {
    return getNameFormat(processName).name().toLowerCase(Locale.ROOT);
  }

  private static NameFormat getNameFormat(String processName) {
    return switch (processName.isEmpty() ? ' ' : processName.charAt(0)) {
      case 'C', 'c' -> NameFormat.COORDINATOR;
      case 'G', 'g' -> NameFormat.GATEWAY;
      default -> NameFormat.VENUE;
    };
  }

  /** Returns this process, or throws if {@link #getRole} is not {@code expectedRole}. */
  public ProcessConfig requireRole(String expectedRole) {
    if (!getRole().equals(expectedRole)) {
      throw new IllegalArgumentException(
          name + " is a " + getRole() + ": expected a " + expectedRole);
    }
    return this;
  }

  /** Returns the index among the processes of the same role. */
  public int getIndex() {
    return getNameFormat(name).parse(name);
  }

  public Endpoint getEndpoint() {
    return new Endpoint(host, port);
  }

  public VenueConfig getVenueConfig() {
    return settings.isEmpty() ? VenueConfig.DEFAULT : parseSettings(settings);
  }

  private static VenueConfig parseSettings(Map<String, Object> settings) {
    return YamlFiles.applyOverrides("settings", VenueConfig.DEFAULT, settings, VenueConfig.class);
  }

  ProcessConfig withAddressOf(ProcessConfig other) {
    return new ProcessConfig(
        name,
        other.host,
        other.port,
        other.httpPort,
        other.fixPort,
        zone,
        drained,
        spare,
        dataDirectory,
        settings);
  }

  public ProcessConfig markDrained() {
    return new ProcessConfig(
        name, host, port, httpPort, fixPort, zone, true, dataDirectory, settings);
  }

  public ProcessConfig withSpare(boolean isSpare) {
    return new ProcessConfig(
        name, host, port, httpPort, fixPort, zone, drained, isSpare, dataDirectory, settings);
  }

  /**
   * Scores the failure domains shared with {@code other}. One host outweighs any number of zones.
   */
  public int computeConflict(ProcessConfig other) {
    return (host.equals(other.host) ? ShardConfig.MAX_REPLICA_COUNT : 0)
        + (zone != null && zone.equals(other.zone) ? 1 : 0);
  }

  /** Returns every port on which the process listens. */
  public List<Integer> listPorts(int laneCount) {
    List<Integer> ports = new ArrayList<>();
    IntStream.range(port, port + (isCoordinator() ? laneCount : 1)).forEach(ports::add);
    ports.add(httpPort);
    if (fixPort != 0) {
      ports.add(fixPort);
    }
    return ports;
  }
}
