package io.leglock.operations;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TokenConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Generates bearer tokens. */
public final class Tokens {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Tokens() {}

  public static String generateToken() {
    byte[] secret = new byte[24];
    RANDOM.nextBytes(secret);
    return "llk_" + HexFormat.of().formatHex(secret);
  }

  /** Writes a new admin token for all accounts to {@code file}, and returns its config entry. */
  static TokenConfig issueAdminToken(String name, Path file, UnaryOperator<String> createToken) {
    String token = createToken.apply(name);
    AtomicFiles.writeSecret(file, token + "\n");
    return createAdminEntry(name, token);
  }

  static TokenConfig createAdminEntry(String name, String token) {
    return new TokenConfig(name, AccessPolicy.hashToken(token), List.of(AccountRanges.ALL), true);
  }

  /** Writes a token that has no config entry to {@code file}, unless that exists. */
  static void issueIfMissing(Path file) {
    if (Files.notExists(file)) {
      AtomicFiles.writeSecret(file, generateToken() + "\n");
    }
  }

  static TokenConfig issueServiceToken(
      ClusterDirectory directory, ProcessConfig node, UnaryOperator<String> createToken) {
    return issueAdminToken(
        getServiceTokenName(node), directory.getServiceTokenFile(node.name()), createToken);
  }

  /** Returns {@code config} without the current and retired service tokens of its drained nodes. */
  static ClusterConfig revokeDrainedTokens(ClusterConfig config) {
    Set<String> names =
        config.coordinators().stream()
            .filter(ProcessConfig::drained)
            .map(Tokens::getServiceTokenName)
            .collect(Collectors.toSet());
    return config.withTokens(
        config.tokens().stream()
            .filter(token -> !names.contains(Grant.getOriginalName(token.name())))
            .toList());
  }

  public static String getServiceTokenName(ProcessConfig node) {
    return Grant.SERVICE_NAME_PREFIX + node.name();
  }
}
