package io.leglock.cli;

import io.leglock.client.ClientSettings;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.client.UnconfirmedHaltException;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.server.ClusterClients;
import io.leglock.transport.HostSettings;
import io.leglock.transport.TlsIdentity;
import io.leglock.transport.TlsSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sets the replicated kill switch. */
@Command(
    name = "kill-switch",
    description = "Stops or resumes new groups. Open groups finish, and outcomes stay readable.")
final class KillSwitchCommand implements Runnable {
  enum Position {
    ON,
    OFF
  }

  @Mixin private ClusterOption cluster = new ClusterOption();

  @Parameters(paramLabel = "on|off", description = "on refuses new groups.")
  private Position position = Position.ON;

  @Option(
      names = "--account",
      paramLabel = "ACCOUNT",
      description = "One account's own switch (default: the switch for all accounts).")
  private @Nullable String account;

  @Override
  public void run() {
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = directory.readConfigOrFallback();

    try (LeglockClient client = connectClient(directory, config)) {
      int accountIndex =
          account == null ? LeglockClient.ALL_ACCOUNTS : fetchAccountIndex(client, account);
      Duration age = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
      client.setHalted(accountIndex, position == Position.ON, age).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnconfirmedHaltException unconfirmed) {
        throw new ClusterException(
            unconfirmed.getMessage() + ": repeat the command once a venue is reachable", e);
      }
      String detail = String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage());
      if (isForbidden(e)) {
        throw new ClusterException(detail, e);
      }
      throw new ClusterException(
          "not every shard confirmed the kill switch, so repeat the command if it still applies: "
              + detail,
          e);
    }
    System.err.printf(
        "The kill switch for %s is %s.%n",
        Objects.requireNonNullElse(account, "all accounts"), position);
  }

  /** Only a gateway accepts a token that is not an admin's. */
  private LeglockClient connectClient(ClusterDirectory directory, ClusterConfig config) {
    LeglockClient client = connectToShards(directory, config);
    if (directory.callerToken() != null
        && client.getTopology().handle((topology, failure) -> isForbidden(failure)).join()) {
      client.close();
      return ClusterClients.connectClient(directory, config, directory.readCallerToken());
    }
    return client;
  }

  private static boolean isForbidden(@Nullable Throwable failure) {
    return failure != null
        && failure.getCause() instanceof RequestFailedException cause
        && cause.getCode() == ErrorCode.FORBIDDEN;
  }

  /**
   * Open connections trade on after the nodes' certificates have expired, so "on" also accepts the
   * very certificates that {@code directory} holds.
   */
  private LeglockClient connectToShards(ClusterDirectory directory, ClusterConfig config) {
    if (position == Position.OFF || !config.usesTls()) {
      return ClusterClients.connectToShards(directory, config, directory.readCallerToken());
    }
    List<Path> certificateFiles =
        config.coordinators().stream()
            .filter(node -> !node.drained())
            .map(node -> directory.getCertificateFile(node.name()))
            .filter(KillSwitchCommand::isExpired)
            .toList();
    return LeglockClient.connectToShards(
        HostSettings.forOperator(config.listSeeds())
            .withTls(
                TlsSettings.forPinningClient(directory.getCaFile(), certificateFiles)
                    .withMemberPriority(directory.getAuthorityFiles().venueCaFile())),
        ClientSettings.of(directory.readCallerToken()));
  }

  /** A missing or damaged file must not keep the kill switch from the other nodes. */
  private static boolean isExpired(Path certificateFile) {
    try {
      return TlsIdentity.readFirstCertificate(certificateFile)
          .getNotAfter()
          .toInstant()
          .isBefore(Instant.now());
    } catch (IOException | CertificateException e) {
      return false;
    }
  }

  private static int fetchAccountIndex(LeglockClient client, String name) {
    Markets markets;
    try {
      markets = client.getMarkets().join();
    } catch (CompletionException e) {
      throw new ClusterException(
          "no kill switch was changed, because no node returned the account names: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
    GroupId id = markets.createId(name, name);
    markets.getCatalog().validateId(id);
    return id.account();
  }
}
