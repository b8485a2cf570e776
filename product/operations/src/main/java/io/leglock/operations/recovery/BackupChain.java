package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ParallelTasks;
import io.leglock.operations.recovery.BackupFiles.Content;
import io.leglock.operations.recovery.BackupManifest.ShardPart;
import io.leglock.operations.recovery.BackupManifest.StoredFile;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A backup of format version 4: a full link, and later ones with the outcomes since the link
 * before. The last link has the controls and the config.
 */
public final class BackupChain implements Backup {
  private record Link(Path directory, BackupManifest manifest) {}

  private record LinkFile(Link link, StoredFile expected) {
    Path getPath() {
      return link.directory.resolve(expected.name());
    }
  }

  /** From the last full link on. */
  private final List<Link> links;

  private BackupChain(List<Link> links) {
    this.links = links;
  }

  /**
   * Reads the manifests, and throws unless they form a chain.
   *
   * @param directory that of a chain, or that of the link at which to end
   */
  public static BackupChain open(Path directory) {
    try {
      if (DurableFiles.exists(directory.resolve(BackupManifest.FILE_NAME))) {
        Path linkDirectory = directory.toAbsolutePath().normalize();
        BackupManifest manifest = readManifest(linkDirectory);
        Path chainDirectory = linkDirectory.resolveSibling("");
        if (ChainHead.hasLinkName(linkDirectory)) {
          requireOrder(chainDirectory, linkDirectory, manifest);
        }
        return readEarlierLinks(chainDirectory, new Link(linkDirectory, manifest));
      }
      ChainHead head = ChainHead.readHead(directory);
      if (head == null || head.lastLinkNumber() == 0) {
        throw new ClusterException(directory + " has no complete backup");
      }
      return readEarlierLinks(
          directory, readLink(directory, head.lastLinkNumber(), head.clusterId(), head.chainId()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static BackupChain readEarlierLinks(Path chainDirectory, Link lastLink)
      throws IOException {
    List<Link> links = new ArrayList<>(List.of(lastLink));
    for (Link link = lastLink; !link.manifest.isFull(); link = links.get(0)) {
      BackupManifest manifest = link.manifest;
      Link previous =
          readLink(
              chainDirectory, manifest.linkNumber() - 1, manifest.clusterId(), manifest.chainId());
      if (!previous.manifest.linkId().equals(manifest.previousLinkId())) {
        throw new ClusterException(
            "the link %s does not continue %s: they are of different copies of the chain"
                .formatted(link.directory, previous.directory));
      }
      links.add(0, previous);
    }
    return new BackupChain(links);
  }

  private static Link readLink(Path chainDirectory, int number, String clusterId, String chainId)
      throws IOException {
    Path directory = ChainHead.resolveLink(chainDirectory, number);
    if (!DurableFiles.exists(directory)) {
      throw new ClusterException("the link " + directory + " is missing");
    }
    BackupManifest manifest = readManifest(directory);
    if (!manifest.chainId().equals(chainId)) {
      throw new ClusterException(
          "the link %s is of chain %s of cluster %s: expected chain %s of cluster %s"
              .formatted(directory, manifest.chainId(), manifest.clusterId(), chainId, clusterId));
    }
    requireOrder(chainDirectory, directory, manifest);
    return new Link(directory, manifest);
  }

  private static void requireOrder(Path chainDirectory, Path directory, BackupManifest manifest) {
    Path expected = ChainHead.resolveLink(chainDirectory, manifest.linkNumber());
    if (!expected.equals(directory)) {
      throw new ClusterException(
          "the link %s is out of order: expected it at %s".formatted(directory, expected));
    }
  }

  private static BackupManifest readManifest(Path directory) {
    try {
      return BackupManifest.readFile(directory);
    } catch (IOException | MalformedDataException e) {
      throw new ClusterException(describeError(directory.resolve(BackupManifest.FILE_NAME), e), e);
    }
  }

  void requireCluster(String clusterId) {
    if (!getLastManifest().clusterId().equals(clusterId)) {
      throw new ClusterException(
          "the link %s is of cluster %s: expected %s"
              .formatted(getConfigDirectory(), getLastManifest().clusterId(), clusterId));
    }
  }

  /** Reads every file, and throws for all that are missing or damaged. */
  public void verifyFiles() {
    checkFiles(file -> requireContent(file, BackupFiles.describeFile(file.getPath())));
  }

  /** Like {@link #verifyFiles}, but reads no file. */
  void verifySizes() {
    checkFiles(file -> requireSize(file, Files.size(file.getPath())));
  }

  private interface FileCheck {
    void checkFile(LinkFile file) throws IOException;
  }

  private void checkFiles(FileCheck check) {
    List<LinkFile> files = links.stream().flatMap(link -> listFiles(link).stream()).toList();
    String problems =
        ParallelTasks.mapInputs(files, ParallelTasks.CORE_COUNT, file -> findProblem(check, file))
            .stream()
            .flatMap(Optional::stream)
            .collect(Collectors.joining("; "));
    if (!problems.isEmpty()) {
      throw new ClusterException(problems);
    }
  }

  private static Optional<String> findProblem(FileCheck check, LinkFile file) {
    try {
      check.checkFile(file);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(describeError(file.getPath(), e));
    }
  }

  private static void requireContent(LinkFile file, Content actual) throws IOException {
    requireSize(file, actual.byteCount());
    if (actual.checksum() != file.expected.content().checksum()) {
      throw new IOException("it does not match the checksum in the link's manifest");
    }
  }

  private static void requireSize(LinkFile file, long byteCount) throws IOException {
    if (byteCount != file.expected.content().byteCount()) {
      throw new IOException(
          "it has %d bytes: expected %d".formatted(byteCount, file.expected.content().byteCount()));
    }
  }

  private static String describeError(Path file, Exception error) {
    return "cannot read %s: %s"
        .formatted(
            file, error instanceof NoSuchFileException ? "it is missing" : error.getMessage());
  }

  private static List<LinkFile> listFiles(Link link) {
    return link.manifest.files().stream().map(file -> new LinkFile(link, file)).toList();
  }

  /** Says what a recovery from this chain restores. */
  public String describeChain() {
    BackupManifest last = getLastManifest();
    return "links %d to %d of cluster %s, up to %s"
        .formatted(
            links.get(0).manifest.linkNumber(),
            last.linkNumber(),
            last.clusterId(),
            Instant.ofEpochMilli(last.startedAtMs()));
  }

  BackupManifest getLastManifest() {
    return links.get(links.size() - 1).manifest;
  }

  @Override
  public Path getConfigDirectory() {
    return links.get(links.size() - 1).directory;
  }

  /** The outcomes include those of dates that a later link shows as dropped. */
  @Override
  public Summary readShard(int shard, Consumer<List<FinalGroup>> pageConsumer) {
    ShardPart last = getLastManifest().shards().get(shard);
    AtomicLong endSequence = new AtomicLong(last.pendingSequence());
    for (Link link : links) {
      LinkFile file = new LinkFile(link, link.manifest.files().get(shard));
      try {
        requireContent(
            file,
            BackupFiles.readPages(
                file.getPath(),
                page -> {
                  List<FinalGroup> groups = page.decodeGroups();
                  groups.forEach(
                      group -> endSequence.accumulateAndGet(group.sequence() + 1, Math::max));
                  pageConsumer.accept(groups);
                }));
      } catch (IOException | MalformedDataException e) {
        throw new ClusterException(describeError(file.getPath(), e), e);
      }
    }
    return new Summary(last.controls(), endSequence.get(), last.history());
  }
}
