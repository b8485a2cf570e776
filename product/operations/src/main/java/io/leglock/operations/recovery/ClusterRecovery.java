package io.leglock.operations.recovery;

import io.leglock.operations.ClusterException;
import io.leglock.operations.ParallelTasks;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives every shard the outcomes that only a backup or the ledgers have. Each step only adds what a
 * stopped shard lacks, so the whole can be interrupted and repeated. See journal/recovery.md.
 *
 * @param ledgers those of stopped venues, which can no longer end a group among themselves
 * @param reporter gets each group that is not restored whole, with what is not known of it. The
 *     shards are loaded in parallel, so several threads call it.
 * @param dropReporter gets each stored outcome before the restored drop of its date deletes it
 */
public record ClusterRecovery(
    List<ShardClient> shards,
    Markets markets,
    @Nullable Backup backup,
    LedgerSet ledgers,
    BiConsumer<GroupId, String> reporter,
    Consumer<List<FinalGroup>> dropReporter,
    Consumer<String> progress) {
  /**
   * What the pages of one shard's inputs share.
   *
   * @param renumberedKeys the {@link #computeInstanceKey} of each group that {@link #loadBackup}
   *     wrote under another sequence number
   * @param keptOpenGroups collects the groups that are left to the protocol
   */
  private record ShardLoad(
      ShardClient shard,
      Map<Long, GroupId> openIdBySequence,
      AtomicLong unusedSequence,
      LongHashSet renumberedKeys,
      List<GroupRestoreInputs> keptOpenGroups) {}

  /**
   * Stops every shard and loads the inputs. The shards stay stopped until {@link #resumeShards}.
   *
   * @param ledgerCheck reports to {@code ledgers} each ledger that is not current
   * @return the argument of {@link #resumeShards}
   */
  public ControlRecovery loadShards(Runnable ledgerCheck) {
    List<Map<Long, GroupId>> openIds = shards.stream().map(ShardClient::stopShard).toList();
    progress.accept("Every shard is stopped until this command succeeds.");
    ledgerCheck.run();

    ControlRecovery controls;
    SortedSet<Integer> lackingVenues = new ConcurrentSkipListSet<>();
    try (ScratchFile file = new ScratchFile();
        Reconciler reconciler = new Reconciler(shards, ledgers)) {
      List<SequenceOwners> owners = shards.stream().map(shard -> new SequenceOwners(file)).toList();
      ledgers.readEvents(
          event -> owners.get(event.shard()).addOwner(event.sequence(), event.order().id()));
      List<Backup.Summary> summaries =
          ParallelTasks.mapInputs(shards, ParallelTasks.MAX_THREAD_COUNT, this::checkBackup);
      controls = new ControlRecovery(shards, summaries, ledgers.getDroppedEpochDays());
      for (ShardClient shard : shards) {
        requireLedgerEnds(
            shard, owners.get(shard.index()), summaries.get(shard.index()).endSequence());
        ledgers.reportLostDates(shard.index(), controls.listDroppedEpochDays(shard));
      }
      ledgers.requireWholeLedgers();

      List<ShardLoad> loads = new ArrayList<>();
      for (ShardClient shard : shards) {
        loads.add(
            new ShardLoad(
                shard,
                openIds.get(shard.index()),
                new AtomicLong(computeUnusedSequence(shard, summaries.get(shard.index()))),
                new LongHashSet(),
                new ArrayList<>()));
      }
      forEachLoad(
          loads,
          load -> {
            ShardClient shard = load.shard();
            Set<Integer> droppedEpochDays = controls.listDroppedEpochDays(shard);
            reconciler.skipTradeDates(shard, droppedEpochDays);
            loadBackup(load, owners.get(shard.index()), droppedEpochDays, reconciler);
          });
      reconciler.scanRanges();
      reconciler.loadInputs();
      forEachLoad(
          loads,
          load ->
              reconciler.readInputs(
                  load.shard().index(), page -> page.forEach(this::requireLedgerEvents)));
      ledgers.requireWholeLedgers();

      forEachLoad(
          loads,
          load ->
              reconciler.readInputs(
                  load.shard().index(), page -> loadLedgers(load, page, lackingVenues)));
      loads.forEach(this::abortGroupsOfConflictingLedgers);
      loads.forEach(this::reportOpenGroups);
    }

    // A venue on another host may have run since the first check.
    ledgerCheck.run();
    ledgers.requireWholeLedgers();
    ledgers.requireNoConflict();
    for (int venue : lackingVenues) {
      progress.accept(
          "Warning: the ledger of %s lacks trades. IDs that no other input has can trade again."
              .formatted(NameFormat.VENUE.format(venue)));
    }
    return controls;
  }

  /**
   * Returns once every shard serves, with its kill switch on. Only this step deletes outcomes, so
   * no refusal may follow it.
   */
  public void resumeShards(ControlRecovery controls) {
    controls.restoreControls(dropReporter);
    // A shard that serves answers no read until a venue runs.
    String description = controls.describeControls(markets);
    for (ShardClient shard : shards) {
      shard.applyChange(
          RecoveryChange.ofLedgers(
              ledgers.listAcceptedEnds(shard.index()), ledgers.listAcceptedMarks(shard.index())));
    }
    for (int venue : ledgers.getDifferingVenues()) {
      progress.accept(
          "Warning: the own ledger of %s was not read. Repeat the command with it, or start that venue on an empty disk. Any other disk stops the shards."
              .formatted(NameFormat.VENUE.format(venue)));
    }
    for (int venue : ledgers.listVenuesWithGap()) {
      progress.accept(
          "Warning: the backfill of %s cannot continue. Move its data directory aside, and start it on an empty disk."
              .formatted(NameFormat.VENUE.format(venue)));
    }
    progress.accept(
        "Warning: no ledger has halts or closed trade dates, and no backup has the history of the kill switches. Before `kill-switch off`, repeat "
            + (backup == null
                ? "each halt of an account and each close that the nodes have lost."
                : "each change since the backup."));
    progress.accept(description);
  }

  private static void forEachLoad(List<ShardLoad> loads, Consumer<ShardLoad> step) {
    ParallelTasks.forEachInput(loads, ParallelTasks.MAX_THREAD_COUNT, step);
  }

  private Backup.Summary checkBackup(ShardClient shard) {
    if (backup == null) {
      return new Backup.Summary(ShardControls.NONE, 0, HistoryPath.NONE);
    }
    return backup.readShard(shard.index(), groups -> groups.forEach(this::requireNames));
  }

  /** A name that is added later would get the group's index, and with it the group. */
  private void requireNames(FinalGroup group) {
    try {
      markets.validateDefinitions(group.group());
    } catch (InvalidGroupException e) {
      throw new ClusterException(
          "group \"%s\" needs a later config than any input has: %s"
              .formatted(group.group().id().text(), e.getMessage()));
    }
  }

  private long computeUnusedSequence(ShardClient shard, Backup.Summary summary) {
    return Math.max(
        Math.max(shard.readState().nextSequence(), summary.endSequence()),
        Collections.max(ledgers.listEnds(shard.index())));
  }

  /**
   * If the venues were rolled back too, later groups have reused sequence numbers of the backup. A
   * venue would take one group's outcome for the other's, so the backup's gets an unused number. A
   * group that may lack legs goes to {@code reconciler}, so that the ledgers complete it before it
   * is archived.
   */
  private void loadBackup(
      ShardLoad load, SequenceOwners owners, Set<Integer> droppedEpochDays, Reconciler reconciler) {
    if (backup == null) {
      return;
    }
    ShardClient shard = load.shard();
    shard.readOutcomes(
        groups -> groups.forEach(group -> owners.addOwner(group.sequence(), group.group().id())));
    // An open group is added last, since the shard stores its outcome under no other number.
    load.openIdBySequence().forEach(owners::addOwner);
    RestoredSequences restored = new RestoredSequences();
    backup.readShard(
        shard.index(),
        groups ->
            groups.stream()
                .filter(group -> !droppedEpochDays.contains(group.group().id().epochDay()))
                .filter(
                    group ->
                        group.outcome().isCommitted() && isSequenceReused(shard, owners, group))
                .forEach(group -> restored.addCandidate(group.group().id())));
    restored.readLedgers(ledgers, shard.index());

    backup.readShard(
        shard.index(),
        groups -> {
          List<FinalGroup> page = new ArrayList<>();
          for (FinalGroup group : groups) {
            GroupId id = group.group().id();
            if (droppedEpochDays.contains(id.epochDay())) {
              continue;
            }
            long sequence = group.sequence();
            if (isSequenceReused(shard, owners, group)) {
              if (!group.mayLackLegs()) {
                load.renumberedKeys()
                    .add(computeInstanceKey(id, sequence, group.outcome().isCommitted()));
              }
              sequence =
                  restored.findSequence(id).orElseGet(load.unusedSequence()::getAndIncrement);
            }
            page.add(new FinalGroup(sequence, group.group(), group.outcome()));
          }
          page.stream()
              .filter(FinalGroup::mayLackLegs)
              .forEach(group -> reconciler.addBackupGroup(shard, group));
          page.removeIf(FinalGroup::mayLackLegs);
          shard.writeOutcomes(page).forEach(this::reportRepeatedId);
        });
  }

  private static long computeInstanceKey(GroupId id, long sequence, boolean isCommitted) {
    return id.computeSeededHash() + 2 * sequence + (isCommitted ? 1 : 0);
  }

  /** Returns whether the ledgers agree with a renumbered group of the backup, by its old number. */
  private static boolean isRenumberedInstance(
      ShardLoad load, GroupRestoreInputs inputs, FinalGroup rebuilt) {
    LongHashSet keys = load.renumberedKeys();
    GroupId id = inputs.getId();
    long sequence = inputs.getSequence();
    return keys.contains(computeInstanceKey(id, sequence, rebuilt.outcome().isCommitted()))
        || (inputs.isUndecided() && keys.contains(computeInstanceKey(id, sequence, true)));
  }

  /** A halt or a skip uses sequence numbers too, and leaves only a tombstone or a watermark. */
  private boolean isSequenceReused(ShardClient shard, SequenceOwners owners, FinalGroup group) {
    return owners.hasOwner(group.sequence())
        ? owners.hasOtherOwner(group.sequence(), group.group().id())
        : group.outcome().isCommitted()
            && (ledgers.hasTombstone(shard.index(), group.sequence())
                || isPassedByAWholeLedger(shard, group));
  }

  /** An incomplete ledger may have executed {@code group} under its number, and lost the entry. */
  private boolean isPassedByAWholeLedger(ShardClient shard, FinalGroup group) {
    return group.group().listVenues().stream()
        .anyMatch(
            venue ->
                !ledgers.isIncomplete(venue)
                    && ledgers.isForgotten(venue, shard.index(), group.sequence()));
  }

  /** A ledger that ends before a finished group that no input has may have held that group. */
  private void requireLedgerEnds(ShardClient shard, SequenceOwners owners, long backupEnd) {
    long storedEnd = Math.max(shard.readState().nextSequence(), backupEnd);
    long watermark = ledgers.getMaxWatermark(shard.index());
    List<Long> ends = ledgers.listEnds(shard.index());
    for (int venue = 0; venue < ends.size(); venue++) {
      long sequence = Math.max(storedEnd, ends.get(venue));
      while (sequence < watermark && owners.hasOwner(sequence)) {
        sequence++;
      }
      if (sequence < watermark) {
        ledgers.reportEarlyEnd(venue, shard.index(), sequence);
      }
    }
  }

  /** Returns the IDs of those instances that the shard has archived under another number. */
  private static Set<GroupId> addLoggedGroups(
      ShardClient shard, List<GroupRestoreInputs> inputsPage) {
    Map<GroupId, List<GroupRestoreInputs>> instancesById =
        inputsPage.stream()
            .filter(inputs -> inputs.stored == null)
            .collect(Collectors.groupingBy(GroupRestoreInputs::getId));
    List<FinalGroup> openGroups = new ArrayList<>();
    Set<GroupId> archivedIds = new HashSet<>();
    shard.readGroups(
        List.copyOf(instancesById.keySet()),
        reply -> {
          openGroups.addAll(reply.openGroups());
          reply.groups().forEach(group -> archivedIds.add(group.group().id()));
        });
    for (FinalGroup open : openGroups) {
      for (GroupRestoreInputs inputs : instancesById.getOrDefault(open.group().id(), List.of())) {
        if (inputs.getSequence() == open.sequence()) {
          inputs.logged = open;
        }
      }
    }
    return archivedIds;
  }

  /** Each venue of a committed group has synced its lock. */
  private void requireLedgerEvents(GroupRestoreInputs inputs) {
    if (inputs.stored == null && inputs.backupGroup == null) {
      FinalGroup group = inputs.rebuildGroup(markets);
      requireNames(group);
      LedgerEvent lock = inputs.findOneVenueLock();
      if (lock != null && ledgers.isForgottenByWitness(lock)) {
        ledgers.reportIncomplete(
            lock.venue(),
            "it ends before the outcome of group \"%s\", which no input has"
                .formatted(inputs.getId().text()));
      }
      if (group.outcome().isCommitted()) {
        for (int venue : inputs.listMissingVenues()) {
          ledgers.reportIncomplete(
              venue, "it lacks the committed group \"" + inputs.getId().text() + "\"");
        }
      }
    }
  }

  /**
   * A venue may have executed a logged COMMIT decision and lost that with its disk, so the protocol
   * ends such a group. The exception is a one-venue group whose outcome a lost log may have held.
   */
  private boolean mustStayOpen(GroupRestoreInputs inputs) {
    if (inputs.logged == null
        || inputs.backupGroup != null
        || !inputs.logged.outcome().isCommitted()
        || !inputs.isUndecided()) {
      return false;
    }
    LedgerEvent lock = inputs.findOneVenueLock();
    return lock == null
        || (!ledgers.isForgottenByWitness(lock)
            && (lock.event() == LockEvent.RESERVED || ledgers.isIncomplete(lock.venue())));
  }

  private void loadLedgers(
      ShardLoad load, List<GroupRestoreInputs> inputsPage, Set<Integer> lackingVenues) {
    ShardClient shard = load.shard();
    Set<GroupId> archivedIds = addLoggedGroups(shard, inputsPage);
    Map<Long, List<GroupRestoreInputs>> instancesBySequence =
        inputsPage.stream().collect(Collectors.groupingBy(GroupRestoreInputs::getSequence));
    List<FinalGroup> rebuiltGroups = new ArrayList<>();
    List<FinalGroup> unsettledGroups = new ArrayList<>();
    Set<FinalGroup> renumberedInstances = new HashSet<>();
    for (GroupRestoreInputs inputs : inputsPage) {
      if (mustStayOpen(inputs)) {
        load.keptOpenGroups().add(inputs);
        continue;
      }
      FinalGroup backupGroup = inputs.backupGroup;
      if (backupGroup != null && (inputs.stored == null || backupGroup.completes(inputs.stored))) {
        inputs.stored = backupGroup;
      }
      FinalGroup rebuilt = inputs.eventsByVenue.isEmpty() ? null : inputs.rebuildGroup(markets);
      boolean isRenumbered =
          rebuilt != null
              && inputs.stored == null
              && archivedIds.contains(inputs.getId())
              && isRenumberedInstance(load, inputs, rebuilt);
      if (isRenumbered) {
        reporter.accept(
            inputs.getId(),
            "renumbered: its sequence number was used again, and a ledger has the old one");
      }
      if (rebuilt != null
          && rebuilt.outcome().isCommitted()
          && inputs.stored == null
          && needsOtherSequence(
              load,
              inputs,
              instancesBySequence.getOrDefault(rebuilt.sequence(), List.of()),
              archivedIds.contains(inputs.getId()))) {
        // A replay gives a venue only one group of each sequence number. Under its new number, or
        // the one that `loadBackup` gave it, these ledgers would record the group again.
        FinalGroup renumbered =
            new FinalGroup(
                load.unusedSequence().getAndIncrement(), rebuilt.group(), rebuilt.outcome());
        rebuiltGroups.add(renumbered);
        if (isRenumbered) {
          renumberedInstances.add(renumbered);
        } else {
          reportUnknownFields(shard, inputs, renumbered, true);
        }
        inputs
            .eventsByVenue
            .keySet()
            .forEach(venue -> ledgers.reportConflict(venue, inputs.getId()));
        continue;
      }
      boolean isChanged = false;
      if (rebuilt != null && (inputs.stored == null || rebuilt.completes(inputs.stored))) {
        inputs.stored = rebuilt;
        rebuiltGroups.add(rebuilt);
        isChanged = true;
      } else if (backupGroup != null) {
        rebuiltGroups.add(backupGroup);
      }
      FinalGroup group = Objects.requireNonNull(inputs.stored);
      if (isRenumbered) {
        renumberedInstances.add(group);
      } else {
        reportUnknownFields(shard, inputs, group, isChanged);
      }
      if (group.outcome().isCommitted()) {
        lackingVenues.addAll(inputs.listMissingVenues());
        if (!inputs.listLockedVenues().isEmpty()) {
          unsettledGroups.add(group);
        }
      }
      if (group.outcome().isCommitted()
          ? inputs.hasAbortedLeg()
          : rebuilt != null && rebuilt.outcome().isCommitted()) {
        reporter.accept(inputs.getId(), "differs: " + inputs.findDifference(markets));
      }
    }
    List<FinalGroup> repeatedGroups = shard.writeOutcomes(rebuiltGroups);
    repeatedGroups.stream()
        .filter(group -> !renumberedInstances.contains(group))
        .forEach(this::reportRepeatedId);
    Set<FinalGroup> unstoredGroups = new HashSet<>(repeatedGroups);
    for (List<GroupRestoreInputs> instances : instancesBySequence.values()) {
      for (GroupRestoreInputs instance : instances) {
        FinalGroup group = instance.stored == null ? instance.logged : instance.stored;
        if (group != null && group.outcome().isCommitted() && !unstoredGroups.contains(group)) {
          group.group().listVenues().stream()
              .filter(venue -> !instance.eventsByVenue.containsKey(venue))
              .filter(venue -> isSequenceTaken(shard, venue, group.sequence(), instances))
              .forEach(venue -> ledgers.reportConflict(venue, instance.getId()));
        }
      }
    }
    for (FinalGroup group : unsettledGroups) {
      shard.applyChange(
          new RecoveryChange(ShardControls.NONE, List.of(), List.of(group), List.of()));
    }
  }

  /** An open group keeps its number, under which alone the shard stores its outcome. */
  private static boolean needsOtherSequence(
      ShardLoad load,
      GroupRestoreInputs inputs,
      List<GroupRestoreInputs> instances,
      boolean isIdArchived) {
    GroupId openId = load.openIdBySequence().get(inputs.getSequence());
    return openId != null
        ? !openId.equals(inputs.getId())
        : instances.stream()
            .filter(other -> !other.getId().equals(inputs.getId()))
            .anyMatch(other -> other.stored != null || isIdArchived);
  }

  /** Only a venue that holds a lock can end a COMMIT decision, and these will have empty disks. */
  private void abortGroupsOfConflictingLedgers(ShardLoad load) {
    List<FinalGroup> groups = new ArrayList<>();
    for (GroupRestoreInputs inputs : load.keptOpenGroups()) {
      if (inputs.listLockedVenues().stream().allMatch(ledgers::hasConflict)) {
        FinalGroup group = inputs.rebuildGroup(markets);
        reportUnknownFields(load.shard(), inputs, group, true);
        groups.add(group);
      }
    }
    load.shard().writeOutcomes(groups).forEach(this::reportRepeatedId);
  }

  /**
   * The protocol ends a group that is still open. If all its ledgers are incomplete, no venue can
   * tell it of an execution that they lost, so it may abort a group that had committed.
   */
  private void reportOpenGroups(ShardLoad load) {
    load.shard()
        .readGroups(
            List.copyOf(new TreeMap<>(load.openIdBySequence()).values()),
            reply -> {
              for (FinalGroup open : reply.openGroups()) {
                if (open.group().listVenues().stream().allMatch(ledgers::isIncomplete)) {
                  reporter.accept(open.group().id(), "left open; unknown: whether they executed");
                }
              }
            });
  }

  /** Returns whether {@code venue} would ignore or misapply a replay of {@code sequence}. */
  private boolean isSequenceTaken(
      ShardClient shard, int venue, long sequence, List<GroupRestoreInputs> instances) {
    return ledgers.hasClosedSequence(venue, shard.index(), sequence)
        || instances.stream().anyMatch(instance -> instance.eventsByVenue.containsKey(venue));
  }

  private void reportRepeatedId(FinalGroup group) {
    reporter.accept(
        group.group().id(),
        "ran twice: this attempt was " + formatStatus(group) + ", and the shard keeps the other");
  }

  /**
   * Every run reports lost legs and unknown executions, since an earlier one's output may be lost.
   */
  private void reportUnknownFields(
      ShardClient shard, GroupRestoreInputs inputs, FinalGroup group, boolean isChanged) {
    // A ledger that ended while the shard went on cannot be told from an old copy.
    boolean mayLackExecution =
        inputs.isUndecided()
            && group.hasLostReason()
            && ((group.isRebuilt() && group.sequence() < ledgers.getMaxWatermark(shard.index()))
                || Stream.concat(
                        inputs.listMissingVenues().stream(), inputs.listLockedVenues().stream())
                    .anyMatch(ledgers::isIncomplete));
    String fields =
        (group.isRebuilt() ? ", submitter, maxNetCost" : "")
            + (group.isRebuilt() || group.hasLostReason() ? ", decidedAt" : "")
            + (group.hasLostReason() ? ", reason" : "")
            + (group.outcome().hasLostLegs() ? ", some legs" : "")
            + (mayLackExecution ? ", whether they executed" : "");
    if (!fields.isEmpty() && (isChanged || mayLackExecution || group.outcome().hasLostLegs())) {
      reporter.accept(
          inputs.getId(), "rebuilt as " + formatStatus(group) + "; unknown:" + fields.substring(1));
    }
  }

  private static String formatStatus(FinalGroup group) {
    return group.outcome().isCommitted() ? "COMMITTED" : "ABORTED";
  }
}
