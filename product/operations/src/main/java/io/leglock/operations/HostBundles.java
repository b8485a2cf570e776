package io.leglock.operations;

import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Writes {@code hosts/HOST}, the directory to copy to a host. It has only what that host needs. */
public final class HostBundles {
  private HostBundles() {}

  public static Path getBundlePath(ClusterDirectory directory, String host) {
    return directory.root().resolve("hosts").resolve(host);
  }

  static List<Path> listBundles(ClusterDirectory directory) {
    Path parent = getBundlePath(directory, "");
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.filter(Files::isDirectory).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the bundle of each process's host, and rewrites those of clients and operators. */
  public static void rewriteBundles(ClusterDirectory directory, ClusterConfig config)
      throws IOException {
    Set<String> names = new TreeSet<>();
    config.listProcesses().forEach(process -> names.add(process.host()));
    Files.createDirectories(getBundlePath(directory, ""));
    listBundles(directory).forEach(bundle -> names.add(bundle.getFileName().toString()));
    for (String name : names) {
      Path adminTokenFile =
          new ClusterDirectory(getBundlePath(directory, name)).getAdminTokenFile();
      writeBundle(directory, config, name, Files.exists(adminTokenFile));
    }
  }

  public static void writeBundle(ClusterDirectory directory, ClusterConfig config, Host host) {
    writeBundle(directory, config, host.name(), host.roles().contains(Host.Role.OPERATOR));
  }

  private static void writeBundle(
      ClusterDirectory directory, ClusterConfig config, String host, boolean isOperator) {
    List<Path> files =
        new ArrayList<>(
            List.of(directory.getCaFile(), directory.getAuthorityFiles().venueCaFile()));

    if (isOperator) {
      Collections.addAll(
          files,
          directory.getAdminTokenFile(),
          directory.getAuditTokenFile(),
          directory.getAccountTokensFile());
    }

    boolean isTrusted =
        isOperator || config.coordinators().stream().anyMatch(node -> node.host().equals(host));
    new ClusterDirectory(getBundlePath(directory, host))
        .writeConfig(isTrusted ? config : config.withoutPolicy());
    if (isTrusted) {
      config
          .toCatalog()
          .manifest()
          .listHashes()
          .forEach(hash -> files.add(directory.getMarketDirectory().path().resolve(hash)));
    }
    if (isOperator) {
      config.venues().forEach(venue -> files.add(directory.getVenueTokenFile(venue.name())));
    }
    // The operator page of a node or a gateway reads the venues' status.
    if (!isOperator
        && (isTrusted
            || config.gateways().stream().anyMatch(gateway -> gateway.host().equals(host)))) {
      writeStatusTokens(directory, config, new ClusterDirectory(getBundlePath(directory, host)));
    }
    for (ProcessConfig process : config.listProcesses()) {
      if (process.host().equals(host)) {
        String name = process.name();
        Collections.addAll(
            files,
            directory.getKeyFile(name),
            directory.getCertificateFile(name),
            directory.getServiceTokenFile(name),
            directory.getVenueTokenFile(name),
            directory.getAuditTokenFile());
      }
    }
    try {
      for (Path file : files.stream().filter(Files::exists).toList()) {
        Path target = getBundlePath(directory, host).resolve(directory.root().relativize(file));
        DurableFiles.copyFile(file, target);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeStatusTokens(
      ClusterDirectory directory, ClusterConfig config, ClusterDirectory bundle) {
    for (ProcessConfig venue : config.venues()) {
      String token = directory.findStatusToken(venue.name());
      if (token != null) {
        AtomicFiles.writeSecret(bundle.getStatusTokenFile(venue.name()), token);
      }
    }
  }
}
