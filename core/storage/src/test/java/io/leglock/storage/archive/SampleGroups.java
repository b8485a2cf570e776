package io.leglock.storage.archive;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.memory.InlineExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/** Committed groups shaped like the reference workload's, each a function of its sequence. */
final class SampleGroups {
  /** The records of shard 0 without a trade date. */
  static final RecordFormat FORMAT = RecordFormat.of(FileLabel.NO_CLUSTER.resolve("shard-0"));

  private SampleGroups() {}

  /** Returns settings under which no thread runs, and so no scrub, rebuild or merge. */
  static ArchiveSettings createInlineSettings(int batchKeyCount) {
    return new ArchiveSettings(
        batchKeyCount, GroupKey::computeHash, new Random(1), name -> new InlineExecutor());
  }

  static FinalGroup createGroup(long sequence) {
    SplittableRandom random = new SplittableRandom(sequence);
    GroupId id =
        new GroupId(
            random.nextInt(3000), new UUID(random.nextLong(), random.nextLong()).toString());
    List<Leg> legs = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    int legCount = random.nextInt(2, 7);
    for (int index = 0; index < legCount; index++) {
      long quantity = Math.min(1000, (long) (10 / Math.pow(1 - random.nextDouble(), 1 / 1.5)));
      legs.add(new Leg(random.nextInt(40), random.nextInt(1000), Side.BUY, quantity, 10_025));
      fills.add(new Fill(index, quantity, 10_000 + random.nextInt(10)));
    }
    return new FinalGroup(sequence, new Group(id, legs), Outcome.ofCommit(fills));
  }

  static List<FinalGroup> createGroups(long firstSequence, int count) {
    return LongStream.range(firstSequence, firstSequence + count)
        .mapToObj(SampleGroups::createGroup)
        .toList();
  }

  /** Appends as an owner does: not while the archive is backlogged. */
  static void appendGroups(OutcomeArchive archive, List<FinalGroup> groups) {
    for (FinalGroup group : groups) {
      while (archive.isBacklogged()) {
        LockSupport.parkNanos(1_000_000);
      }
      archive.append(group.group().id(), group);
    }
  }

  static List<FinalGroup> readGroups(OutcomeArchive archive, long position, int maxCount) {
    List<FinalGroup> groups = new ArrayList<>();
    for (long nextPosition = position;
        groups.size() < maxCount && nextPosition < Long.MAX_VALUE; ) {
      long startPosition = nextPosition;
      GroupPage page =
          archive.readGroups(
              group -> group.position() >= startPosition, Long.MAX_VALUE, maxCount - groups.size());
      page.groups().forEach(group -> groups.add(group.finalGroup()));
      nextPosition = page.nextPosition();
    }
    return groups;
  }
}
