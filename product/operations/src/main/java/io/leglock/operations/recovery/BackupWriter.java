package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ParallelTasks;
import io.leglock.operations.recovery.BackupManifest.ShardPart;
import io.leglock.operations.recovery.BackupManifest.StoredFile;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.LockedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * Adds a link to the {@link BackupChain} in {@code directory}, or starts one there. The link has
 * its name only once it is complete and durable. See journal/incremental-backup.md.
 *
 * @param configExporter writes the config and the markets to the given directory
 */
public record BackupWriter(
    Path directory,
    String clusterId,
    List<ShardClient> shards,
    Consumer<Path> configExporter,
    Consumer<String> progress) {
  private static final String PARTIAL_LINK_NAME = "link.partial";

  private record SavedShard(ShardPart part, StoredFile file) {}

  /** Throws if a shard is stopped, or lacks what the chain has. */
  public void writeLink() throws IOException {
    if (GzipBackup.isStoredIn(directory)
        || DurableFiles.exists(directory.resolve(BackupManifest.FILE_NAME))) {
      throw new ClusterException(
          directory
              + " has a backup of an earlier release or a single link: give a new directory, or that of a chain");
    }
    try (LockedDirectory unused = LockedDirectory.open(directory, new DiskFaults())) {
      ChainHead head = ChainHead.readHead(directory);
      BackupChain chain = head == null || head.lastLinkNumber() == 0 ? null : openChain();
      String chainId =
          chain == null ? UUID.randomUUID().toString() : chain.getLastManifest().chainId();
      if (chain == null) {
        new ChainHead(clusterId, chainId, 0).writeHead(directory);
      }
      Path partialLink = directory.resolve(PARTIAL_LINK_NAME);
      IoUtil.delete(partialLink.toFile(), /* ignoreFailures= */ false);
      try {
        BackupManifest manifest = writeFiles(partialLink, chainId, chain);
        Path link = ChainHead.resolveLink(directory, manifest.linkNumber());
        DurableFiles.replaceFile(partialLink, link);
        new ChainHead(clusterId, chainId, manifest.linkNumber()).writeHead(directory);
        progress.accept(
            "Saved %s, a%s backup of %d bytes."
                .formatted(
                    link,
                    manifest.isFull() ? " full" : "n incremental",
                    manifest.files().stream().mapToLong(file -> file.content().byteCount()).sum()));
      } finally {
        IoUtil.delete(partialLink.toFile(), /* ignoreFailures= */ true);
      }
    }
  }

  private BackupChain openChain() {
    try {
      BackupChain chain = BackupChain.open(directory);
      chain.requireCluster(clusterId);
      chain.verifySizes();
      return chain;
    } catch (ClusterException e) {
      throw new ClusterException(e.getMessage() + ". A new directory gets a full backup", e);
    }
  }

  private BackupManifest writeFiles(Path link, String chainId, @Nullable BackupChain chain)
      throws IOException {
    BackupManifest previous = chain == null ? null : chain.getLastManifest();
    long startedAtMs = System.currentTimeMillis();
    List<RecoveryReply> states =
        ParallelTasks.mapInputs(
            shards, ParallelTasks.MAX_THREAD_COUNT, BackupWriter::readServingState);
    List<Long> startPositions = listStartPositions(states, previous);
    DurableFiles.createPrivateDirectories(link.toAbsolutePath());
    List<SavedShard> savedShards =
        ParallelTasks.mapInputs(
            shards,
            ParallelTasks.MAX_THREAD_COUNT,
            shard ->
                saveShard(
                    link, shard, states.get(shard.index()), startPositions.get(shard.index())));
    if (chain != null) {
      ParallelTasks.forEachInput(
          shards,
          ParallelTasks.MAX_THREAD_COUNT,
          shard -> requireChainContent(chain, link, shard, savedShards.get(shard.index())));
    }

    configExporter.accept(link);
    List<StoredFile> files = new ArrayList<>(savedShards.stream().map(SavedShard::file).toList());
    List<String> shardFileNames = files.stream().map(StoredFile::name).toList();
    try (Stream<Path> paths = Files.walk(link)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = link.relativize(path).toString();
        if (!shardFileNames.contains(name)) {
          files.add(new StoredFile(name, BackupFiles.describeFile(path)));
        }
      }
    }
    BackupManifest manifest =
        new BackupManifest(
            clusterId,
            chainId,
            previous == null ? 1 : previous.linkNumber() + 1,
            UUID.randomUUID().toString(),
            previous == null ? "" : previous.linkId(),
            startedAtMs,
            savedShards.stream().map(SavedShard::part).toList(),
            files);
    DurableFiles.replacePrivateFile(link.resolve(BackupManifest.FILE_NAME), manifest.encodeFile());
    return manifest;
  }

  /** A recovery can reorder and complete outcomes, so the link after it is a full one. */
  private List<Long> listStartPositions(
      List<RecoveryReply> states, @Nullable BackupManifest previous) {
    List<Long> positions = new ArrayList<>();
    for (int shard = 0; previous != null && shard < states.size(); shard++) {
      RecoveryReply state = states.get(shard);
      ShardPart part = previous.shards().get(shard);
      boolean isRecovered = state.feedOffset() != part.feedOffset() && state.feedOffset() != 0;
      // A rollback to an earlier recovery also changes feedOffset, but undoes a sequence gap.
      boolean continuesLink =
          isRecovered
              ? state.nextSequence() >= part.pendingSequence()
              : includesHistory(state, part.history())
                  && state.nextPosition() >= part.endPosition();
      if (!continuesLink) {
        throw createDivergenceError(shard, previous, "as after a rollback of the nodes");
      }
      if (!isRecovered) {
        positions.add(part.endPosition());
      }
    }
    return positions.size() == states.size() ? positions : Collections.nCopies(states.size(), 0L);
  }

  /** A recovery reads no link before a full one, which therefore must have all that those have. */
  private void requireChainContent(
      BackupChain chain, Path link, ShardClient shard, SavedShard saved) {
    BackupManifest previous = chain.getLastManifest();
    if (saved.part.feedOffset() != previous.shards().get(shard.index()).feedOffset()) {
      Consumer<String> refusal =
          loss -> {
            throw createDivergenceError(shard.index(), previous, "since it lacks " + loss);
          };
      new ChainComparison(chain, shard, refusal)
          .compareLink(
              link.resolve(saved.file.name()), saved.part.controls().listDroppedEpochDays());
    }
  }

  private ClusterException createDivergenceError(int shard, BackupManifest previous, String cause) {
    return new ClusterException(
        ("shard %d does not continue link %d, %s: run `leglock recover --backup %s`."
                + " If nothing is lost, give a new directory")
            .formatted(shard, previous.linkNumber(), cause, directory));
  }

  private static boolean includesHistory(RecoveryReply state, HistoryPath history) {
    return state.history().countSharedEntries(history) == history.entryCount();
  }

  private static SavedShard saveShard(
      Path link, ShardClient shard, RecoveryReply state, long startPosition) {
    String name = ShardPart.formatFileName(shard.index());
    BackupFiles.Content content;
    try {
      content =
          BackupFiles.writePages(
              link.resolve(name),
              pageWriter ->
                  shard.readPages(
                      state.feedOffset(), startPosition, state.nextPosition(), pageWriter));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    RecoveryReply endState = readServingState(shard);
    if (endState.feedOffset() != state.feedOffset()
        || !includesHistory(endState, state.history())) {
      throw shard.createHistoryError();
    }
    return new SavedShard(
        new ShardPart(
            state.feedOffset(),
            startPosition,
            state.nextPosition(),
            state.pendingSequence(),
            addLaterDrops(state.controls(), endState.controls()),
            state.history()),
        new StoredFile(name, content));
  }

  /** The pages after a drop lack the date's outcomes, so a recovery must not reopen that date. */
  private static ShardControls addLaterDrops(ShardControls controls, ShardControls laterControls) {
    Set<Integer> droppedEpochDays = laterControls.listDroppedEpochDays();
    List<TradeDateStatus> dates =
        Stream.concat(
                controls.tradeDates().stream()
                    .filter(date -> !droppedEpochDays.contains(date.epochDay())),
                laterControls.tradeDates().stream()
                    .filter(date -> droppedEpochDays.contains(date.epochDay())))
            .toList();
    return new ShardControls(controls.halts(), dates);
  }

  private static RecoveryReply readServingState(ShardClient shard) {
    RecoveryReply state = shard.readState();
    ShardStop stop = state.stop();
    if (stop != null) {
      throw new ClusterException(
          "the backup would lack outcomes, because " + stop.describeShard(shard.index()));
    }
    return state;
  }
}
