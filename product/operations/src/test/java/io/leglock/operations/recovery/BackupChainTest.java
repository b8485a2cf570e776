package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.CLUSTER_ID;
import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.ClusterException;
import io.leglock.participant.ledger.EntryType;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code target} has the empty nodes on which a chain of {@code source} is recovered. */
class BackupChainTest {
  private static final Group DATED_GROUP = createGroup("dated", LocalDate.of(2027, 1, 4), 0, 1);

  @TempDir private Path root;
  private RecoveryFixture source;
  private RecoveryFixture target;
  private Path chain;

  @BeforeEach
  void createClusters() {
    source = new RecoveryFixture(root.resolve("source"));
    target = new RecoveryFixture(root.resolve("target"));
    chain = root.resolve("source/backup");
  }

  @Test
  void restoresEachOutcomeOnceFromLinksThatHaveOnlyTheNewOnes() throws IOException {
    saveThreeLinks();

    assertThat(listStoredIds(chain.resolve("000002"))).containsExactly("g1");
    assertThat(listIds(openBackup(chain.resolve("000002")))).containsExactly("g0", "g1");
    target.recoverShards(source.saveBackup());
    assertThat(listStoredIds(chain.resolve("000004"))).isEmpty();
    assertThat(target.listOutcomes()).hasSize(3).isEqualTo(source.listOutcomes());
  }

  @Test
  void savesAGroupThatWasOpenDuringALinkInTheNextOne() throws IOException {
    Group slowGroup = createGroup("slow", 0, 1);
    source.decideCommit(0, slowGroup);
    source.commitGroup(1, createGroup("fast", 0, 1));
    assertThat(listIds(source.saveBackup())).containsExactly("fast");

    source.acknowledgeGroup(0, slowGroup);
    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes()).hasSize(2).isEqualTo(source.listOutcomes());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresADropBetweenLinksOrDuringOne(boolean isDuringLink) throws IOException {
    source.commitGroup(0, DATED_GROUP);
    source.acknowledgeGroup(0, DATED_GROUP);
    source.saveBackup();
    source.commitGroup(1, createGroup("undated", 0, 1));
    if (!isDuringLink) {
      dropDate();
    }

    target.recoverShards(RecoveryFixture.saveBackup(chain, source.interceptPages(this::dropDate)));

    assertThat(listStoredIds(chain.resolve("000002"))).containsExactly("undated");
    assertThat(target.listOutcomes()).hasSize(1).isEqualTo(source.listOutcomes());
    assertThat(target.shards.get(0).readDroppedEpochDays())
        .containsExactly(DATED_GROUP.id().epochDay());
  }

  @Test
  void savesAFullLinkAfterARecoveryThatCompletedAnOutcome() throws IOException {
    Group group = createGroup("partial", 0, 1);
    source.appendLock(0, 0, group, EntryType.EXECUTED);
    source.recoverShards(null, 1);
    source.saveBackup();
    source.appendLock(1, 0, group, EntryType.EXECUTED);
    source.recoverShards(null);

    source.saveBackup();
    deleteLink("000001");
    target.recoverShards(source.saveBackup());

    assertThat(listStoredIds(chain.resolve("000003"))).isEmpty();
    assertThat(target.listOutcomes()).hasSize(1).noneMatch(FinalGroup::mayLackLegs);
  }

  /** The other cluster stands for nodes that were rolled back, and then traded past the link. */
  @Test
  void extendsNoChainWithAnotherHistory() throws IOException {
    saveThreeLinks();
    RecoveryFixture rolledBack = new RecoveryFixture(root.resolve("other"), /* seed= */ 2);
    for (int sequence = 0; sequence < 10; sequence++) {
      rolledBack.commitGroup(sequence, createGroup("other" + sequence, 0, 1));
    }

    assertThatThrownBy(() -> RecoveryFixture.saveBackup(chain, rolledBack.shards))
        .hasMessageContaining("shard 0 does not continue link 3");
  }

  /**
   * Both clusters have one seed, so {@code target} equals {@code source} between its recoveries.
   */
  @Test
  void savesNoFullLinkAfterARollbackToAnEarlierRecovery() throws IOException {
    source.recoverShards(null);
    target.recoverShards(null);
    source.appendLock(0, 0, createGroup("later", 0), EntryType.EXECUTED);
    source.recoverShards(null);
    Backup backup = source.saveBackup();

    assertThatThrownBy(() -> RecoveryFixture.saveBackup(chain, target.shards))
        .hasMessageContaining("shard 0 does not continue link 1");
    assertThat(listIds(openBackup(chain))).containsExactly("later");

    target.recoverShards(backup, 0);
    assertThat(listIds(RecoveryFixture.saveBackup(chain, target.shards))).containsExactly("later");
  }

  @ParameterizedTest
  @ValueSource(strings = {"outcome", "leg", "drop"})
  void savesNoFullLinkAfterARecoveryThatLackedTheLastLink(String loss) throws IOException {
    source.commitGroup(0, DATED_GROUP);
    source.acknowledgeGroup(0, DATED_GROUP);
    source.saveBackup();
    Group laterGroup = createGroup("later", 0, 1);
    if (loss.equals("drop")) {
      dropDate();
    } else {
      source.commitGroup(1, laterGroup);
    }
    Backup backup = source.saveBackup();
    if (loss.equals("leg")) {
      target.appendLock(0, 1, laterGroup, EntryType.EXECUTED);
    }
    target.recoverShards(openBackup(chain.resolve("000001")), 0, 1);

    assertThatThrownBy(() -> RecoveryFixture.saveBackup(chain, target.shards))
        .hasMessageContaining("shard 0 does not continue link 2")
        .hasMessageContaining(loss.equals("drop") ? "tradeDate 2027-01-04" : "group \"later\"");
    assertThat(chain.resolve("000003")).doesNotExist();

    target.recoverShards(backup, 0, 1);
    RecoveryFixture.saveBackup(chain, target.shards);
    assertThat(target.listOutcomes()).isEqualTo(source.listOutcomes());
  }

  @Test
  void savesNoLinkAcrossARecovery() {
    source.commitGroup(0, DATED_GROUP);
    List<ShardClient> shards =
        source.interceptPages(
            () -> source.applyChange(0, RecoveryChange.ofControls(ShardControls.NONE)));

    assertThatThrownBy(() -> RecoveryFixture.saveBackup(chain, shards))
        .hasMessageContaining("shard 0 was recovered or rolled back during the read");
    assertRefusal("has no complete backup");
  }

  @Test
  void continuesAChainAfterEachInterruption() throws IOException {
    source.commitGroup(0, createGroup("g0", 0, 1));
    source.saveBackup();
    byte[] firstHead = Files.readAllBytes(chain.resolve("chain"));
    source.commitGroup(1, createGroup("g1", 0, 1));
    Files.createDirectory(chain.resolve("link.partial"));
    Files.writeString(chain.resolve("link.partial/shard-0.outcomes"), "torn");
    assertThat(listIds(openBackup(chain))).containsExactly("g0");

    source.saveBackup();
    Files.write(chain.resolve("chain"), firstHead);
    assertThat(listIds(openBackup(chain))).containsExactly("g0", "g1");

    source.commitGroup(2, createGroup("g2", 0, 1));
    assertThat(listIds(source.saveBackup())).containsExactly("g0", "g1", "g2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"000001", "000002", "000003"})
  void namesAMissingLinkAndDoesNotExtendItsChain(String link) throws IOException {
    saveThreeLinks();
    deleteLink(link);

    assertRefusal("the link " + chain.resolve(link) + " is missing");
    assertThatThrownBy(source::saveBackup).hasMessageContaining(link + " is missing");
  }

  @Test
  void namesEachFileThatIsDamagedTruncatedOrMissing() throws IOException {
    saveThreeLinks();
    List<Path> files =
        listFiles(chain).stream().filter(file -> file.toFile().length() > 0).toList();
    assertThat(files).hasSize(10);

    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[0] ^= 1;
      Files.write(file, bytes);
      assertRefusal(file.toString());
      bytes[0] ^= 1;
      Files.write(file, new byte[0]);
      assertRefusal(file.toString());
      Files.delete(file);
      assertRefusal(file.toString());
      Files.write(file, bytes);
    }
    assertThat(listIds(openBackup(chain))).hasSize(3);
  }

  @Test
  void detectsDamageAfterTheVerification() throws IOException {
    saveThreeLinks();
    Backup backup = openBackup(chain);
    Path file = chain.resolve("000002/shard-0.outcomes");
    Files.copy(chain.resolve("000001/shard-0.outcomes"), file, StandardCopyOption.REPLACE_EXISTING);

    assertThatThrownBy(() -> listIds(backup)).hasMessageContaining("cannot read " + file);
  }

  @Test
  void namesAReorderedLink() throws IOException {
    saveThreeLinks();
    Files.move(chain.resolve("000001"), chain.resolve("first"));
    Files.move(chain.resolve("000002"), chain.resolve("000001"));
    Files.move(chain.resolve("first"), chain.resolve("000002"));

    assertRefusal(chain.resolve("000002") + " is out of order");
    assertThatThrownBy(() -> openBackup(chain.resolve("000002")))
        .hasMessageContaining("is out of order");
  }

  @Test
  void namesALinkOfAnotherChainOrCluster() throws IOException {
    saveThreeLinks();
    assertThatThrownBy(() -> Backup.openVerified(chain, "other", 2))
        .hasMessageContaining("000003 is of cluster test: expected other");

    RecoveryFixture.saveBackup(root.resolve("second"), source.shards);
    deleteLink("000001");
    Files.move(root.resolve("second/000001"), chain.resolve("000001"));
    assertRefusal(chain.resolve("000001") + " is of chain");
  }

  @Test
  void namesALinkOfAnotherCopyOfTheChain() throws IOException {
    source.commitGroup(0, createGroup("g0", 0, 1));
    source.saveBackup();
    Path copy = root.resolve("copy");
    for (Path file : listFiles(chain)) {
      Path copiedFile = copy.resolve(chain.relativize(file));
      Files.createDirectories(copiedFile.getParent());
      Files.copy(file, copiedFile);
    }
    RecoveryFixture.saveBackup(copy, source.shards);
    source.commitGroup(1, createGroup("g1", 0, 1));
    source.saveBackup();
    source.saveBackup();

    deleteLink("000002");
    Files.move(copy.resolve("000002"), chain.resolve("000002"));

    assertRefusal("000003 does not continue " + chain.resolve("000002"));
  }

  @Test
  void writesNoChainIntoALinkOrAnEarlierBackup() throws IOException {
    source.saveBackup();
    Path earlier = Files.createDirectory(root.resolve("earlier"));
    Files.createFile(earlier.resolve("shard-0.gz"));

    for (Path directory : List.of(earlier, chain.resolve("000001"))) {
      assertThatThrownBy(() -> RecoveryFixture.saveBackup(directory, source.shards))
          .hasMessageContaining("give a new directory");
    }
  }

  @Test
  void replacesNoFileWhoseExistenceIsUnknown() throws IOException {
    Path linkLoop =
        Files.createSymbolicLink(Files.createDirectories(chain).resolve("chain"), Path.of("chain"));

    assertThatThrownBy(source::saveBackup).isInstanceOf(FileSystemException.class);
    assertThat(linkLoop).isSymbolicLink();
  }

  private void saveThreeLinks() throws IOException {
    for (int sequence = 0; sequence < 3; sequence++) {
      source.commitGroup(sequence, createGroup("g" + sequence, 0, 1));
      source.saveBackup();
    }
  }

  /** Does nothing if the date is dropped. */
  private void dropDate() {
    for (State state : List.of(State.CLOSED, State.DROPPED)) {
      source.changeTradeDate(new TradeDateChange(DATED_GROUP.id().epochDay(), state, 1));
    }
  }

  private void deleteLink(String name) {
    IoUtil.delete(chain.resolve(name).toFile(), false);
  }

  private void assertRefusal(String message) {
    assertThatThrownBy(() -> openBackup(chain))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining(message);
  }

  private static Backup openBackup(Path directory) {
    return Backup.openVerified(directory, CLUSTER_ID, 2);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static List<String> listIds(Backup backup) {
    List<FinalGroup> groups = new ArrayList<>();
    backup.readShard(0, groups::addAll);
    return groups.stream().map(group -> group.group().id().text()).toList();
  }

  private static List<String> listStoredIds(Path link) throws IOException {
    List<FinalGroup> groups = new ArrayList<>();
    BackupFiles.readPages(
        link.resolve("shard-0.outcomes"), page -> groups.addAll(page.decodeGroups()));
    return groups.stream().map(group -> group.group().id().text()).toList();
  }
}
