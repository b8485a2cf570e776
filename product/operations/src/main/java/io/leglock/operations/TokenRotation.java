package io.leglock.operations;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TokenConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replaces the admin and service tokens in two steps, so that the cluster keeps serving. */
public final class TokenRotation {
  private final ClusterDirectory directory;
  private final ConfigClient client;

  private record NewToken(TokenConfig entry, Path file, String secret) {
    String name() {
      return entry.name();
    }
  }

  public TokenRotation(ClusterDirectory directory, ConfigClient client) {
    this.directory = directory;
    this.client = client;
  }

  /**
   * Adds new tokens, and then writes their files. The replaced ones stay valid under other names.
   */
  public void issueTokens() throws IOException {
    List<NewToken> tokens = new ArrayList<>();
    String adminSecret = Tokens.generateToken();
    tokens.add(
        new NewToken(
            Tokens.createAdminEntry("admin", adminSecret),
            directory.getAdminTokenFile(),
            adminSecret));
    for (ProcessConfig process : client.fetchConfig().listServingProcesses()) {
      String secret = Tokens.generateToken();
      tokens.add(
          new NewToken(
              Tokens.createServiceEntry(process, secret),
              directory.getServiceTokenFile(process.name()),
              secret));
    }
    Map<String, String> namesByReplacedHash = new HashMap<>();
    for (NewToken token : tokens) {
      if (!Files.exists(token.file())) {
        throw new ClusterException(
            token.file() + " is missing: use the directory in which the cluster was created");
      }
      namesByReplacedHash.put(readTokenHash(token.file()), token.name());
    }
    ClusterConfig config =
        client.changeConfig(current -> addTokens(current, tokens, namesByReplacedHash));
    tokens.forEach(token -> AtomicFiles.writeSecret(token.file(), token.secret() + "\n"));
    if (Files.exists(HostBundles.getBundlePath(directory, ""))) {
      HostBundles.rewriteBundles(directory, config);
    }
  }

  public void revokeRetiredTokens() {
    client.changeConfig(
        config -> {
          requireCurrentToken(config, directory.getAdminTokenFile());
          for (Path bundle : HostBundles.listBundles(directory)) {
            requireCurrentToken(config, new ClusterDirectory(bundle).getAdminTokenFile());
          }
          for (ProcessConfig process : config.listServingProcesses()) {
            Path bundle = HostBundles.getBundlePath(directory, process.host());
            requireCurrentToken(config, directory.getServiceTokenFile(process.name()));
            requireCurrentToken(
                config, new ClusterDirectory(bundle).getServiceTokenFile(process.name()));
          }
          return config.withTokens(
              config.tokens().stream()
                  .filter(token -> !Grant.isRetiredName(token.name()))
                  .toList());
        });
  }

  /** After an interrupted {@link #issueTokens}, no file may have the new secrets. */
  private static void requireCurrentToken(ClusterConfig config, Path file) {
    if (!Files.isReadable(file)) {
      return;
    }
    String hash = readTokenHash(file);
    for (TokenConfig token : config.tokens()) {
      if (token.sha256().equals(hash) && Grant.isRetiredName(token.name())) {
        throw new ClusterException(
            "%s has the old token %s, so nothing was revoked: repeat `leglock token rotate` and its next steps if it did not succeed, or else copy hosts/HOST to this host"
                .formatted(file, token.name()));
      }
    }
  }

  private static String readTokenHash(Path file) {
    try {
      return AccessPolicy.hashToken(Files.readString(file).strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ClusterConfig addTokens(
      ClusterConfig config, List<NewToken> newTokens, Map<String, String> namesByReplacedHash) {
    String suffix = Grant.RETIRED_SUFFIX + config.revision();
    List<TokenConfig> entries = new ArrayList<>();
    for (TokenConfig entry : config.tokens()) {
      String name = entry.name();
      if (newTokens.stream().map(NewToken::name).anyMatch(name::equals)) {
        name += suffix;
      } else if (namesByReplacedHash.containsKey(entry.sha256()) && !Grant.isRetiredName(name)) {
        name = namesByReplacedHash.get(entry.sha256()) + Grant.FILE_SUFFIX + suffix;
      }
      entries.add(entry.withName(name));
    }
    newTokens.forEach(token -> entries.add(token.entry()));
    return config.withTokens(entries);
  }
}
