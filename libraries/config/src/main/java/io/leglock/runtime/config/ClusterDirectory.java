package io.leglock.runtime.config;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.RecordFile;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.transport.AuthorityFiles;
import io.leglock.transport.TlsSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of a cluster on one host. docs/configuration.md lists them.
 *
 * @param root the directory that holds {@code configFile}
 * @param callerToken the token that replaces {@code admin.token} in requests, or null
 */
public record ClusterDirectory(Path root, Path configFile, @Nullable String callerToken) {
  static final String CREDENTIALS_DIRECTORY = "credentials";

  private static final ParseCache<ByteBuffer, ClusterConfig> CACHE = new ParseCache<>();
  private static final ParseCache<ClusterConfig, String> TEXT_CACHE = new ParseCache<>();

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
    configFile = configFile.toAbsolutePath().normalize();
  }

  public ClusterDirectory(Path root) {
    this(root, root.resolve("cluster.yaml"), null);
  }

  public static ClusterDirectory ofConfigFile(Path configFile) {
    return new ClusterDirectory(configFile.toAbsolutePath().resolveSibling(""), configFile, null);
  }

  public ClusterDirectory withCallerToken(@Nullable String token) {
    return new ClusterDirectory(root, configFile, token == null ? null : token.strip());
  }

  /** Omits {@code callerToken}, which is a secret. */
  @Override
  public String toString() {
    return root.toString();
  }

  public boolean hasConfig() {
    return Files.exists(configFile);
  }

  /** Returns the fallback if that is newer, as it is once a revision has outdated an edit. */
  public ClusterConfig readConfig() {
    ClusterConfig file = readEditedConfig();
    ClusterConfig fallback = findValidConfig(getFallbackConfigFile());
    return fallback != null
            && fallback.clusterId().equals(file.clusterId())
            && fallback.revision() > file.revision()
        ? fallback
        : file;
  }

  /** Returns the file, even if it is outdated. */
  public ClusterConfig readEditedConfig() {
    requireConfig();
    return readConfigFile(configFile);
  }

  /** Like {@link #readConfig}, but warns and returns the last valid copy if the file is invalid. */
  public ClusterConfig readConfigOrFallback() {
    try {
      return readConfig();
    } catch (IllegalArgumentException | UncheckedIOException e) {
      Path fallbackFile = getFallbackConfigFile();
      if (!Files.exists(fallbackFile)) {
        throw e;
      }
      System.err.println("Warning: using " + fallbackFile + ", because " + e.getMessage());
      return readConfigFile(fallbackFile);
    }
  }

  private static ClusterConfig readConfigFile(Path file) {
    try {
      byte[] content = Files.readAllBytes(file);
      return CACHE.getOrParse(
          ByteBuffer.wrap(content),
          () ->
              YamlFiles.parseBytes(
                  file.toString(),
                  content,
                  ClusterConfig.class,
                  tree -> ClusterVersions.validateTree(file.toString(), tree)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void requireConfig() {
    if (!Files.isRegularFile(configFile)) {
      throw new IllegalArgumentException(
          configFile + " is not a file: `leglock cluster up` or `leglock cluster init` creates it");
    }
  }

  public void writeConfig(ClusterConfig config) {
    writeConfigFile(configFile, config);
    writeConfigFile(getFallbackConfigFile(), config);
  }

  /** Returns the unedited copy of the config, for when the file is invalid or outdated. */
  public Path getFallbackConfigFile() {
    return root.resolve(configFile.getFileName() + ".last-valid");
  }

  private static void writeConfigFile(Path file, ClusterConfig config) {
    AtomicFiles.writeText(file, TEXT_CACHE.getOrParse(config, () -> YamlFiles.formatValue(config)));
  }

  /**
   * Replaces the file and its fallback if they are older. An invalid or edited file stays.
   *
   * @param isCommitted whether the cluster has committed the given content of the file
   * @return a warning if the file stays because of a valid edit
   */
  public Optional<String> writeConfigIfNewer(
      ClusterConfig config, Predicate<ClusterConfig> isCommitted) {
    return FileLocks.callLocked(
        root.resolve(".config.lock"),
        () -> {
          ClusterConfig file = findValidConfig(configFile);
          ClusterConfig fallback = findValidConfig(getFallbackConfigFile());
          Optional<String> warning = Optional.empty();
          if (file != null && config.revision() > file.revision()) {
            if (file.equals(fallback)
                || file.withRevision(config.revision()).equals(config)
                || isCommitted.test(file)) {
              writeConfigFile(configFile, config);
            } else {
              warning =
                  Optional.of(
                      "%s has an edit of an earlier revision than %d, which is ignored: run `leglock cluster pull` or copy %s over it, and repeat the edit"
                          .formatted(configFile, config.revision(), getFallbackConfigFile()));
            }
          }
          if (fallback == null || config.revision() > fallback.revision()) {
            writeConfigFile(getFallbackConfigFile(), config);
          }
          return warning;
        });
  }

  private static @Nullable ClusterConfig findValidConfig(Path file) {
    try {
      return readConfigFile(file);
    } catch (IllegalArgumentException | UncheckedIOException e) {
      return null;
    }
  }

  public MarketDirectory getMarketDirectory() {
    return MarketDirectory.ofParent(root);
  }

  /** Reads the markets from this host's files. A venue's host has only its own instruments. */
  public Markets readMarkets() {
    ClusterConfig config = readNewestVenueConfig();
    List<MarketDirectory> directories = new ArrayList<>(List.of(getMarketDirectory()));
    config
        .listProcesses()
        .forEach(process -> directories.add(MarketDirectory.ofParent(getDataDirectory(process))));
    Manifest manifest = config.toCatalog().manifest();
    Map<String, MarketTable> tables = new HashMap<>();
    for (String hash : manifest.listHashes()) {
      directories.forEach(directory -> tables.computeIfAbsent(hash, directory::findTable));
    }
    if (manifest.accountsHash() != null && !tables.containsKey(manifest.accountsHash())) {
      throw new IllegalArgumentException(
          getMarketDirectory().path().resolve(manifest.accountsHash())
              + " is missing or damaged: start a process on this host, which fetches it");
    }
    return Markets.of(config.toCatalog(), tables);
  }

  /** A copy of {@code hosts/HOST} can be older than the names in a ledger on this host. */
  private ClusterConfig readNewestVenueConfig() {
    ClusterConfig file = readConfigOrFallback();
    return file.venues().stream()
        .map(venue -> RecordFile.ofDirectory(getDataDirectory(venue)))
        .filter(stored -> Files.isReadable(stored.path()))
        .flatMap(stored -> stored.findValidRecord(file.clusterId()).stream())
        .map(ConfigRecord::config)
        .reduce(file, (newest, other) -> other.revision() > newest.revision() ? other : newest);
  }

  public @Nullable TlsSettings findClientTls(ClusterConfig config) {
    return config.usesTls()
        ? TlsSettings.forClient(getCaFile()).withMemberPriority(getAuthorityFiles().venueCaFile())
        : null;
  }

  public Path getAdminTokenFile() {
    return root.resolve("admin.token");
  }

  public String readAdminToken() {
    return readToken(getAdminTokenFile());
  }

  /** Returns the file of a test cluster's tokens, with one line for each numbered account. */
  public Path getAccountTokensFile() {
    return root.resolve("accounts.tokens");
  }

  /** Returns the tokens of {@link #getAccountTokensFile}, by account index. */
  public List<String> readAccountTokens() {
    return readToken(getAccountTokensFile()).lines().toList();
  }

  /** Returns the token with which a command authenticates, and which the history names. */
  public String readCallerToken() {
    return callerToken == null ? readAdminToken() : callerToken;
  }

  /** Returns the file of the token with which a node or a gateway forwards requests. */
  public Path getServiceTokenFile(String name) {
    return getCredentialDirectory(name).resolve("service.token");
  }

  public String readServiceToken(String name) {
    return readToken(getServiceTokenFile(name));
  }

  /** Returns whether this is the directory of an operator or of a coordinator node. */
  public boolean hasAdminCredentials(ClusterConfig config) {
    return Files.exists(getAdminTokenFile())
        || config.coordinators().stream()
            .anyMatch(node -> Files.exists(getServiceTokenFile(node.name())));
  }

  public Path getCaFile() {
    return root.resolve("ca.pem");
  }

  public AuthorityFiles getAuthorityFiles() {
    return new AuthorityFiles(getCaFile(), root.resolve("venue-ca.pem"));
  }

  public Path getCaKeyFile(boolean isCoordinator) {
    return root.resolve(isCoordinator ? "ca.key" : "venue-ca.key");
  }

  public TlsSettings loadNodeTls(String name) {
    AuthorityFiles authorities = getAuthorityFiles();
    if (!Files.exists(authorities.venueCaFile())) {
      throw new IllegalArgumentException(describeMissingCredential(authorities.venueCaFile()));
    }
    return TlsSettings.forNode(authorities, getCertificateFile(name), getKeyFile(name));
  }

  /** Returns the file of the token that only the venue {@code name} accepts. */
  public Path getVenueTokenFile(String name) {
    return getCredentialDirectory(name).resolve("venue.token");
  }

  public String readVenueToken(String name) throws IOException {
    try {
      return Files.readString(getVenueTokenFile(name)).strip();
    } catch (NoSuchFileException e) {
      throw new IOException(describeMissingCredential(getVenueTokenFile(name)), e);
    }
  }

  /** Returns where a coordinator's host keeps the token that only reads the venue's status. */
  public Path getStatusTokenFile(String name) {
    return getCredentialDirectory(name).resolve("status.token");
  }

  /** Derives the status token from the venue's token, else reads it, else returns null. */
  public @Nullable String findStatusToken(String name) {
    try {
      return Files.exists(getVenueTokenFile(name))
          ? "llk_" + AccessPolicy.hashToken("status:" + readVenueToken(name))
          : Files.readString(getStatusTokenFile(name)).strip();
    } catch (IOException e) {
      return null;
    }
  }

  /** Returns the file of the distributed audit's secret, which no server accepts. */
  public Path getAuditTokenFile() {
    return root.resolve("audit.token");
  }

  private static String describeMissingCredential(Path file) {
    return file
        + " is missing: run `leglock cluster renew` on the operator's host, and copy hosts/HOST to each host";
  }

  public Path getCredentialDirectory(String name) {
    return root.resolve(CREDENTIALS_DIRECTORY).resolve(name);
  }

  public Path getCertificateFile(String name) {
    return getCredentialDirectory(name).resolve("certificate.pem");
  }

  public Path getKeyFile(String name) {
    return getCredentialDirectory(name).resolve("key.pem");
  }

  public Path getDataDirectory(ProcessConfig process) {
    return root.resolve(
        Objects.requireNonNullElse(process.dataDirectory(), "data/" + process.name()));
  }

  /** Processes on different hosts can have the same {@code dataDirectory}. */
  public boolean hasDataOfAnotherProcess(ProcessConfig process) {
    Path identityFile = getDataDirectory(process).resolve(DurableFiles.IDENTITY_FILE);
    try {
      return Files.isReadable(identityFile)
          && Files.readAllLines(identityFile, StandardCharsets.ISO_8859_1).stream()
              .anyMatch(line -> line.startsWith("name=") && !line.equals("name=" + process.name()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getLogFile(String name) {
    return root.resolve("logs").resolve(name + ".log");
  }

  public Path getPidFile(String name) {
    return root.resolve("run").resolve(name + ".pid");
  }

  private static String readToken(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
