package io.leglock.operations;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.AccountRanges;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TokenConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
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
      ClusterDirectory directory, ProcessConfig process, UnaryOperator<String> createToken) {
    String token = createToken.apply(getServiceTokenName(process));
    AtomicFiles.writeSecret(directory.getServiceTokenFile(process.name()), token + "\n");
    return createServiceEntry(process, token);
  }

  /** The commands on a node's host use its token, so that is an admin token. A gateway's is not. */
  static TokenConfig createServiceEntry(ProcessConfig process, String token) {
    String name = getServiceTokenName(process);
    return process.isGateway()
        ? TokenConfig.ofRole(name, AccessPolicy.hashToken(token), List.of(), Role.GATEWAY)
        : createAdminEntry(name, token);
  }

  /** Writes one token for each numbered account to one file, and returns their config entries. */
  static List<TokenConfig> issueAccountTokens(
      ClusterDirectory directory, int accountCount, UnaryOperator<String> createToken) {
    List<TokenConfig> entries = new ArrayList<>();
    StringBuilder lines = new StringBuilder();
    for (int account = 0; account < accountCount; account++) {
      String name = NameFormat.ACCOUNT.format(account);
      String token = createToken.apply(name);
      entries.add(
          new TokenConfig(name, AccessPolicy.hashToken(token), List.of(name), /* admin= */ false));
      lines.append(token).append('\n');
    }
    AtomicFiles.writeSecret(directory.getAccountTokensFile(), lines.toString());
    return entries;
  }

  /** Returns {@code config} without the current and retired service tokens of its drained nodes. */
  static ClusterConfig revokeDrainedTokens(ClusterConfig config) {
    return revokeServiceTokens(
        config, config.coordinators().stream().filter(ProcessConfig::drained).toList());
  }

  /** Returns {@code config} without the current and retired service tokens of {@code processes}. */
  static ClusterConfig revokeServiceTokens(ClusterConfig config, List<ProcessConfig> processes) {
    Set<String> names =
        processes.stream().map(Tokens::getServiceTokenName).collect(Collectors.toSet());
    return config.withTokens(
        config.tokens().stream()
            .filter(token -> !names.contains(Grant.getOriginalName(token.name())))
            .toList());
  }

  public static String getServiceTokenName(ProcessConfig process) {
    return Grant.SERVICE_NAME_PREFIX + process.name();
  }
}
