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

  private record NewToken(String name, Path file, String secret) {}

  public TokenRotation(ClusterDirectory directory, ConfigClient client) {
    this.directory = directory;
    this.client = client;
  }

  /**
   * Adds new tokens, and then writes their files. The replaced ones stay valid under other names.
   */
  public void issueTokens() throws IOException {
    List<NewToken> tokens = new ArrayList<>();
    tokens.add(new NewToken("admin", directory.getAdminTokenFile(), Tokens.generateToken()));
    for (ProcessConfig node : client.fetchConfig().coordinators()) {
      if (!node.drained()) {
        tokens.add(
            new NewToken(
                Tokens.getServiceTokenName(node),
                directory.getServiceTokenFile(node.name()),
                Tokens.generateToken()));
      }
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
          for (ProcessConfig node : config.coordinators()) {
            if (!node.drained()) {
              Path bundle = HostBundles.getBundlePath(directory, node.host());
              requireCurrentToken(config, directory.getServiceTokenFile(node.name()));
              requireCurrentToken(
                  config, new ClusterDirectory(bundle).getServiceTokenFile(node.name()));
            }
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
      entries.add(new TokenConfig(name, entry.sha256(), entry.accounts(), entry.admin()));
    }
    newTokens.forEach(token -> entries.add(Tokens.createAdminEntry(token.name(), token.secret())));
    return config.withTokens(entries);
  }
}
