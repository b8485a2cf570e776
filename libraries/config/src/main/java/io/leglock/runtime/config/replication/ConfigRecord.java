package io.leglock.runtime.config.replication;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ChecksummedYaml;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.ParseCache;
import io.leglock.runtime.config.YamlFiles;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A config with its history, as processes log, send and store it.
 *
 * @param logGeneration identifies the Raft group of the config log. A recovery starts the next one.
 * @param initialLogNodes that group's first members, or none if {@code config} is not committed
 * @param history ends with the change that created {@code config}. It is empty if the config is not
 *     committed, or was stored in format 1.
 * @param transition is not covered by the version
 */
public record ConfigRecord(
    int logGeneration,
    List<Integer> initialLogNodes,
    ClusterConfig config,
    List<ConfigChange> history,
    PlacementTransition transition) {
  /** The config log runs on the nodes of this shard, and moves with it. */
  public static final int LOG_SHARD = 0;

  private static final int FORMAT_VERSION = 4;

  /** A frame between nodes and a node's HTTP response each hold 64 MiB, with the config. */
  private static final int MAX_HISTORY_BYTES = 48 << 20;

  /** These take about 12 MiB without their details. */
  private static final int RETAINED_REVISION_COUNT = 100_000;

  /** These take about 6 MiB without their details. */
  private static final int RECENT_REVISION_COUNT = 50_000;

  private static final ParseCache<String, ConfigRecord> CACHE = new ParseCache<>();

  /** A node writes and sends each record several times, and 10,000 tokens take 0.2 s to format. */
  private static final ParseCache<ConfigRecord, String> TEXT_CACHE = new ParseCache<>();

  private record Document(
      int formatVersion,
      int logGeneration,
      List<Integer> initialLogNodes,
      ClusterConfig config,
      @Nullable PlacementTransition moves) {
    Document {
      FieldChecks.requireRange("formatVersion", formatVersion, 1, FORMAT_VERSION);
      FieldChecks.requirePresent("initialLogNodes", initialLogNodes);
      FieldChecks.requirePresent("config", config);
    }
  }

  public ConfigRecord(
      int logGeneration,
      List<Integer> initialLogNodes,
      ClusterConfig config,
      List<ConfigChange> history) {
    this(
        logGeneration, initialLogNodes, config, history, PlacementTransition.createInitial(config));
  }

  /** Returns a config that is not committed. */
  public static ConfigRecord ofFile(ClusterConfig config) {
    return new ConfigRecord(0, List.of(), config, List.of());
  }

  /** Returns the successor of all of {@code parents}, whose log starts empty on current nodes. */
  public static ConfigRecord mergeRecords(
      List<ConfigRecord> parents, ClusterConfig config, String description, Instant time) {
    Map<String, ConfigChange> changesByHash = new LinkedHashMap<>();
    int generation = 0;
    for (ConfigRecord parent : parents) {
      generation = Math.max(generation, parent.logGeneration + 1);
      for (ConfigChange change : parent.history) {
        changesByHash.merge(
            change.hash(),
            change,
            (first, second) ->
                first.equals(first.withoutDetails()) && !second.author().isEmpty()
                    ? second
                    : first);
      }
    }
    List<ConfigChange> changes = new ArrayList<>(changesByHash.values());
    changes.sort(Comparator.comparingLong(ConfigChange::revision));
    String hash =
        ConfigChange.computeHash(
            changes.stream().map(ConfigChange::hash).collect(Collectors.joining()) + generation,
            YamlFiles.formatValue(config));
    List<Integer> removedNodes =
        parents.stream().flatMap(parent -> parent.transition.removedNodes().stream()).toList();
    ConfigRecord merged =
        new ConfigRecord(
            generation,
            listHostNodes(config),
            config,
            changes,
            new PlacementTransition(true, List.of(), removedNodes));
    return merged.withChange(createChange(config, hash, "(recover)", description, time), config);
  }

  /** Returns the next committed revision. */
  public ConfigRecord createSuccessor(
      ClusterConfig next, String author, String description, Instant time) {
    String hash = ConfigChange.computeHash(toVersion().hash(), YamlFiles.formatValue(next));
    return withChange(createChange(next, hash, author, description, time), next);
  }

  /** Returns the revision {@code next}, which {@code change} created from this one. */
  public ConfigRecord withChange(ConfigChange change, ClusterConfig next) {
    List<ConfigChange> changes = new ArrayList<>(history);
    changes.add(change);
    return new ConfigRecord(
        logGeneration,
        findInitialLogNodes(),
        next,
        compactHistory(changes),
        transition.createSuccessor(config, next));
  }

  /**
   * Above {@link #MAX_HISTORY_BYTES}, keeps only the first and the retained changes, and the
   * details of as many of the newest as take half of that size.
   */
  private static List<ConfigChange> compactHistory(List<ConfigChange> changes) {
    if (changes.stream().mapToLong(ConfigChange::countBytes).sum() <= MAX_HISTORY_BYTES) {
      return changes;
    }
    List<ConfigChange> retained = new ArrayList<>();
    long byteCount = 0;
    for (int index = changes.size() - 1; index >= 0; index--) {
      ConfigChange change = changes.get(index);
      byteCount += change.countBytes();
      if (index == 0 || retained.size() < RETAINED_REVISION_COUNT) {
        retained.add(byteCount <= MAX_HISTORY_BYTES / 2 ? change : change.withoutDetails());
      }
    }
    Collections.reverse(retained);
    return retained;
  }

  public ConfigRecord withTransition(PlacementTransition newTransition) {
    return new ConfigRecord(logGeneration, initialLogNodes, config, history, newTransition);
  }

  public ConfigRecord withConfig(ClusterConfig newConfig) {
    return new ConfigRecord(logGeneration, initialLogNodes, newConfig, history, transition);
  }

  /** Returns what a venue may know: no token hash, limit, author or description. */
  public ConfigRecord withoutPolicy() {
    return new ConfigRecord(
        logGeneration,
        initialLogNodes,
        config.withoutPolicy(),
        history.stream().map(ConfigChange::withoutDetails).toList(),
        transition);
  }

  /**
   * Returns a record that fits one frame to a venue or a gateway. Its history has the recent
   * changes and that of {@code receiverVersion}, and only the last keeps its details.
   */
  public ConfigRecord withRecentHistory(ConfigVersion receiverVersion) {
    long firstRevision = config.revision() - RECENT_REVISION_COUNT;
    return new ConfigRecord(
        logGeneration,
        initialLogNodes,
        config,
        history.stream()
            .filter(
                change ->
                    change.revision() >= firstRevision
                        || change.hash().equals(receiverVersion.hash()))
            .map(
                change -> change.revision() == config.revision() ? change : change.withoutDetails())
            .toList(),
        transition);
  }

  public boolean precedesRecentHistory(ConfigVersion version) {
    return version.isCommitted() && version.revision() < config.revision() - RECENT_REVISION_COUNT;
  }

  /**
   * Returns false for a result of {@link #withoutPolicy}, which has the version of its original.
   * Every other config has an admin token.
   */
  public boolean hasPolicy() {
    return !config.tokens().isEmpty();
  }

  /** A cluster from before the config log may have drained its shards' initial nodes. */
  public List<Integer> findInitialLogNodes() {
    return isCommitted() ? initialLogNodes : listHostNodes(config);
  }

  public boolean isCommitted() {
    return !initialLogNodes.isEmpty();
  }

  /** Returns whether this config was committed from a file, and no command has changed it since. */
  public boolean hasOneRevision() {
    return !history.isEmpty() && findPolicyVersion().hash().equals(history.get(0).hash());
  }

  public ConfigVersion toVersion() {
    return new ConfigVersion(
        isCommitted(),
        config.revision(),
        history.isEmpty() ? "" : history.get(history.size() - 1).hash());
  }

  /**
   * Returns whether {@code version} is this one or an ancestor. A file's config precedes every
   * committed one, whatever revision the file claims. So does a version that is older than every
   * change that a compacted history retains.
   */
  public boolean containsVersion(ConfigVersion version) {
    if (version.isCommitted() != isCommitted()) {
      return isCommitted();
    }
    if (version.hash().isEmpty()) {
      return version.revision() <= config.revision();
    }
    if (history.size() > RETAINED_REVISION_COUNT
        && version.revision() > history.get(0).revision()
        && version.revision() < history.get(1).revision()) {
      return true;
    }
    for (int index = history.size() - 1; index >= 0; index--) {
      if (history.get(index).hash().equals(version.hash())) {
        return true;
      }
    }
    return false;
  }

  /** Returns the change that committed exactly {@code candidate}, unless a recovery did. */
  public Optional<ConfigChange> findChange(ClusterConfig candidate) {
    String content = YamlFiles.formatValue(candidate);
    Set<String> hashes =
        Stream.concat(
                Stream.of(""),
                history.stream()
                    .filter(change -> change.revision() == candidate.revision() - 1)
                    .map(ConfigChange::hash))
            .map(previousHash -> ConfigChange.computeHash(previousHash, content))
            .collect(Collectors.toSet());
    return history.stream().filter(change -> hashes.contains(change.hash())).findFirst();
  }

  /** Returns whether {@code file} is a committed revision, or an edit that became the next one. */
  public boolean containsFile(ClusterConfig file) {
    return findChange(file)
        .or(() -> findChange(file.withRevision(file.revision() + 1)))
        .isPresent();
  }

  /**
   * Returns the last version that may have changed a token, limit, market or placement. Later ones
   * only committed the start-up settings of a file.
   */
  public ConfigVersion findPolicyVersion() {
    for (int index = history.size() - 1; index >= 0; index--) {
      ConfigChange change = history.get(index);
      if (index == 0 || !change.author().equals(ConfigChange.FILE_AUTHOR)) {
        return new ConfigVersion(true, change.revision(), change.hash());
      }
    }
    return toVersion();
  }

  public boolean isDescendantOf(ConfigRecord other) {
    return containsVersion(other.toVersion()) && !other.containsVersion(toVersion());
  }

  /** The history is an appendix, because it can outgrow the YAML parser's size limit. */
  public String formatText() {
    return TEXT_CACHE.getOrParse(this, this::formatDocument);
  }

  private String formatDocument() {
    return ChecksummedYaml.formatValue(
        new Document(FORMAT_VERSION, logGeneration, initialLogNodes, config, transition),
        history.stream().map(ConfigChange::formatLine).collect(Collectors.joining()));
  }

  public static ConfigRecord parseText(String source, String text) {
    return CACHE.getOrParse(text, () -> parseDocument(source, text));
  }

  private static ConfigRecord parseDocument(String source, String text) {
    Document document =
        ChecksummedYaml.parseText(
            source,
            text,
            Document.class,
            tree -> {
              ClusterVersions.validateTree(source, tree.path("config"));
              PlacementTransition.migrateTree(tree.path("moves"));
            });
    return new ConfigRecord(
        document.logGeneration(),
        document.initialLogNodes(),
        document.config(),
        ChecksummedYaml.getAppendix(text).lines().map(ConfigChange::parseLine).toList(),
        Objects.requireNonNullElseGet(
            document.moves(), () -> PlacementTransition.createInitial(document.config())));
  }

  private static ConfigChange createChange(
      ClusterConfig config, String hash, String author, String description, Instant time) {
    return new ConfigChange(
        config.revision(),
        hash,
        author,
        time.truncatedTo(ChronoUnit.MILLIS).toString(),
        description.replaceAll("\\p{Cntrl}", "?"));
  }

  private static List<Integer> listHostNodes(ClusterConfig config) {
    return config.toTopology().shards().get(LOG_SHARD).nodes();
  }
}
