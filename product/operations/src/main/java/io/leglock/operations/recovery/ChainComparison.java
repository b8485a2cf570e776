package io.leglock.operations.recovery;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Compares a recovered shard with the chain that its full link is about to supersede. The recovery
 * may not have read that chain. See journal/bugs/backup-hides-chain-after-rollback.md.
 *
 * @param lossConsumer gets a description of each outcome or drop that only {@code chain} has
 */
record ChainComparison(BackupChain chain, ShardClient shard, Consumer<String> lossConsumer) {
  /** {@code fullFile} and {@code droppedEpochDays} are the shard's part of the new link. */
  void compareLink(Path fullFile, Set<Integer> droppedEpochDays) {
    for (int epochDay :
        chain.getLastManifest().shards().get(shard.index()).controls().listDroppedEpochDays()) {
      if (!droppedEpochDays.contains(epochDay)) {
        lossConsumer.accept("the drop of tradeDate " + TradeDates.formatEpochDay(epochDay));
      }
    }
    try (ScratchFile scratchFile = new ScratchFile()) {
      // Only the chain's groups that are not whole in the new link, under their number, are read.
      SequenceOwners wholeGroups = new SequenceOwners(scratchFile);
      BackupFiles.readPages(
          fullFile,
          page ->
              page.forEachGroup(
                  group -> {
                    if (!group.isRebuilt() && !group.hasLostReason()) {
                      wholeGroups.addOwner(group.sequence(), group.group().id());
                    }
                  }));
      chain.readShard(
          shard.index(),
          groups ->
              compareGroups(
                  groups.stream()
                      .filter(group -> !droppedEpochDays.contains(group.group().id().epochDay()))
                      .filter(group -> !wholeGroups.isOwner(group.sequence(), group.group().id()))
                      .toList()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compareGroups(List<FinalGroup> groups) {
    Map<GroupId, FinalGroup> storedById = new HashMap<>();
    shard.readGroups(
        groups.stream().map(group -> group.group().id()).toList(),
        reply -> reply.groups().forEach(stored -> storedById.put(stored.group().id(), stored)));
    for (FinalGroup group : groups) {
      FinalGroup stored = storedById.get(group.group().id());
      if (stored == null || group.completes(stored)) {
        lossConsumer.accept("the outcome of group \"" + group.group().id().text() + "\"");
      }
    }
  }
}
