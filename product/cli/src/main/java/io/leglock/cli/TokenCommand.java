package io.leglock.cli;

import io.leglock.operations.ClusterException;
import io.leglock.operations.TokenRotation;
import io.leglock.operations.Tokens;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Role;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TokenConfig;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the bearer tokens of a cluster. */
@Command(
    name = "token",
    description = "Creates, lists and revokes tokens that are scoped to accounts.")
final class TokenCommand {
  @Command(name = "create", description = "Prints a new token. The cluster stores only its hash.")
  void createToken(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "NAME", description = "Identifies the holder.") String name,
      @Option(
              names = "--accounts",
              required = true,
              split = ",",
              paramLabel = "RANGE",
              description = "Such as A0007,A0100-A0199, or all.")
          List<String> accounts,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              description =
                  "reader only reads, trader (the default) also trades and halts its accounts, risk reads and halts, and admin may use every command.")
          @Nullable String roleName,
      @Option(names = "--admin", description = "The same as --role admin.") boolean admin) {
    String token = Tokens.generateToken();
    TokenConfig entry =
        TokenConfig.ofRole(
            name, AccessPolicy.hashToken(token), accounts, parseRole(roleName, admin));
    options
        .createConfigClient()
        .changeConfig(
            config ->
                config.withTokens(
                    Stream.concat(config.tokens().stream(), Stream.of(entry)).toList()));
    System.out.println(token);
    if (System.out.checkError()) {
      throw new ClusterException(
          "token \""
              + name
              + "\" is active, but a write to stdout failed: revoke it and create it again");
    }
  }

  @Command(name = "list", description = "Prints each token's name, role and accounts.")
  void listTokens(@Mixin OperatorOptions options) {
    for (TokenConfig token : options.createConfigClient().fetchOrReadConfig().tokens()) {
      System.out.println(
          String.join(
              "\t",
              token.name(),
              token.resolveRole().formatName(),
              String.join(",", token.accounts())));
    }
  }

  @Command(name = "revoke", description = "Revokes a token, on open connections too.")
  void revokeToken(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "NAME", description = "As `token list` prints it.") String name) {

    options.createConfigClient().changeConfig(config -> removeToken(config, name));
  }

  @Command(
      name = "rotate",
      description = "Issues new admin and service tokens. The old ones work until --finish.")
  void rotateTokens(
      @Mixin OperatorOptions options,
      @Option(
              names = "--finish",
              description = "Revoke the old tokens, once every node and gateway has restarted.")
          boolean finish)
      throws IOException {
    TokenRotation rotation =
        new TokenRotation(options.getDirectory(), options.createConfigClient());
    if (finish) {
      rotation.revokeRetiredTokens();
    } else {
      rotation.issueTokens();
      System.err.println(
          "Copy hosts/HOST to each host, restart the nodes and gateways, and run `leglock token rotate --finish`.");
    }
  }

  private static Role parseRole(@Nullable String roleName, boolean admin) {
    if (roleName == null) {
      return admin ? Role.ADMIN : Role.TRADER;
    }
    List<Role> roles =
        admin ? List.of(Role.ADMIN) : List.of(Role.READER, Role.TRADER, Role.RISK, Role.ADMIN);
    return roles.stream()
        .filter(role -> role.name().equalsIgnoreCase(roleName))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--role is \"%s\": expected %s"
                        .formatted(
                            roleName,
                            admin ? "admin, or no --admin" : "reader, trader, risk or admin")));
  }

  private static ClusterConfig removeToken(ClusterConfig config, String name) {
    List<TokenConfig> remaining =
        config.tokens().stream().filter(token -> !token.name().equals(name)).toList();
    if (remaining.size() == config.tokens().size()) {
      throw new IllegalArgumentException(
          "token \"" + name + "\" is unknown: see `leglock token list`");
    }

    for (ProcessConfig process : config.listServingProcesses()) {
      if (Tokens.getServiceTokenName(process).equals(name)) {
        throw new IllegalArgumentException(
            "token \"%s\" is in use by %s: drain the %s first"
                .formatted(name, process.name(), process.isGateway() ? "gateway" : "node"));
      }
    }
    return config.withTokens(remaining);
  }
}
