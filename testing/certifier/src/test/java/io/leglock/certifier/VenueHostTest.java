package io.leglock.certifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.sdk.Venue;
import io.leglock.sdk.VenueHost;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the SDK's host adds to a venue's books, on a real process with a scripted shard. */
class VenueHostTest {
  /** Books that need their instruments, and take 150 ms to refuse each order. */
  static final class SlowVenue implements Venue {
    public static void main(String[] arguments) {
      VenueHost.runVenue(Path.of(arguments[0]), arguments[1], setup -> new SlowVenue());
    }

    @Override
    public void updateInstruments(MarketTable instruments, long nowNs) {
      Objects.requireNonNull(instruments.findInstrument(Catalog.FIRST_NAMED_INDEX));
    }

    @Override
    public LockResult lock(VenueOrder order, long nowNs) {
      LockResult refusal = new Refusal(AbortReason.of(AbortCode.NO_LIQUIDITY));
      return new CompletableFuture<LockResult>()
          .completeOnTimeout(refusal, 150, TimeUnit.MILLISECONDS)
          .join();
    }

    @Override
    public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
      return () -> fills;
    }

    @Override
    public void execute(Hold hold, long nowNs) {}

    @Override
    public void release(Hold hold, long nowNs) {}
  }

  private static final LocalDate DROPPED_DATE = LocalDate.of(2027, 1, 8);

  @TempDir Path root;
  private ClusterDirectory directory;
  private VenueProcess venue;
  private ScriptedCluster cluster;

  @BeforeEach
  void startVenue() throws IOException {
    directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(
        directory,
        new ClusterSpec()
            .setNodeCount(1)
            .setLaneCount(1)
            .setTls(true)
            .setMarkets(TestSymbol.createMarkets()));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    venue =
        new VenueProcess(
            directory,
            List.of(
                java,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                SlowVenue.class.getName()));
    cluster = new ScriptedCluster(directory, venue, Duration.ofMinutes(1));
    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ true));
  }

  @AfterEach
  void stopVenue() {
    cluster.close();
    venue.close();
  }

  @Test
  void refusesAReserveThatWaitedBehindSlowBooks() {
    Leg leg = TestSymbol.NUMBERED.createLeg(Side.BUY, 1);
    List<Reserve> reserves =
        Stream.generate(
                () ->
                    cluster.createReserve(
                        ScriptedCluster.SHORT_TTL_MS, ScriptedCluster.BOTH_VENUES, leg))
            .limit(10)
            .toList();
    reserves.forEach(cluster::sendAsShard);

    // The first RESERVE of each socket read has not waited, so it reaches the books. All ten
    // would take less than a config lease, whose expiry has the same abort code.
    assertThat(reserves)
        .map(reserve -> cluster.shard.awaitMessage(Vote.class, reserve.sequence()).refusal().code())
        .filteredOn(code -> code == AbortCode.VENUE_REFUSED)
        .hasSizeGreaterThanOrEqualTo(5);
  }

  @Test
  void opensTheBooksWithTheLastInstrumentsIfTheirTableIsMissing() throws IOException {
    venue.killProcess();
    String hash = directory.readConfig().toCatalog().manifest().getVenue(0).instrumentsHash();
    Files.delete(root.resolve("markets").resolve(hash));
    Files.delete(root.resolve("data/V00/markets").resolve(hash));
    assertThatNoException().isThrownBy(() -> cluster.restartVenue(/* eraseDisk= */ false));
  }

  @Test
  void quarantinesALedgerWhoseLastSegmentHasNoWatermark() throws IOException {
    venue.killProcess();
    appendSegment(writer -> {});

    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));

    assertThat(root.resolve("data/V00/corrupt-0/ledger/000000000001.log")).exists();
  }

  /** An operator can restore segments with that date's events into the new ledger. */
  @Test
  void exportsADateThatTheShardsDroppedBeforeItsLedgerBegan() throws IOException {
    long incarnation = cluster.restartVenue(/* eraseDisk= */ true).incarnation();
    List<Integer> epochDays = List.of(TradeDates.toEpochDay(DROPPED_DATE));
    for (int count = 0; count < 40; count++) {
      cluster.shard.sendMessage(
          new ReplayPage(
              0, incarnation, ReplayRequest.FIRST_PAGE, 0, 0, 0, 0, List.of(), epochDays));
      cluster.sendOnlyHeartbeats(100);
    }
    AtomicBoolean isExported = new AtomicBoolean();

    LedgerRetention.dropTradeDate(getLedger(), DROPPED_DATE, () -> isExported.set(true));

    assertThat(isExported).isTrue();
  }

  @Test
  void releasesTheDropLockWhileNoShardAnswersARepair() throws IOException {
    restartWithoutFirstSegment();
    StoredLedger ledger = getLedger();

    for (int count = 0; count < 300 && ledger.readDroppedEpochDays().isEmpty(); count++) {
      cluster.sendOnlyHeartbeats(100);
      try {
        LedgerRetention.hideTradeDate(ledger, DROPPED_DATE, () -> {});
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("is in use");
      }
    }

    assertThat(ledger.readDroppedEpochDays()).hasSize(1);
  }

  @Test
  void rebuildsAMissingSegmentFromTheShard() throws IOException {
    StoredLedger ledger = getLedger();
    VenueOrder order = cluster.createReserve().order();
    ReplayRequest request = restartWithoutFirstSegment();
    List<Fill> fills = List.of(new Fill(order.legs().get(0).index(), 1, 10_000));
    for (int count = 0;
        count < 600 && Files.notExists(ledger.directory().resolve("000000000000.log"));
        count++) {
      cluster.sendReplayPage(request.incarnation(), new Execution(0, 0, order, fills));
      cluster.sendOnlyHeartbeats(100);
    }
    List<LedgerEvent> events = new ArrayList<>();
    ledger.readEvents(events::add);
    assertThat(events).extracting(LedgerEvent::fills).containsExactly(fills);
  }

  /** Returns the repair's first request. */
  private ReplayRequest restartWithoutFirstSegment() throws IOException {
    venue.killProcess();
    appendSegment(
        writer -> writer.appendWatermark(0, new HistoryMark(0, 1), WatermarkExceptions.NONE));
    Files.delete(getLedger().directory().resolve("000000000000.log"));
    cluster.completeReplay(cluster.restartVenue(/* eraseDisk= */ false));
    return cluster.shard.awaitMessage(
        ReplayRequest.class,
        candidate -> candidate.watermark() == 0,
        "a request for the lost range");
  }

  private void appendSegment(Consumer<LedgerWriter> stateWriter) throws IOException {
    StoredLedger ledger = getLedger();
    try (FileLog log =
        FileLog.open(ledger.directory(), ledger.getLabel(), () -> {}, new DiskFaults())) {
      LedgerWriter writer = new LedgerWriter(0, log, () -> 1, () -> 1);
      writer.startSegment(() -> stateWriter.accept(writer));
      writer.flush();
    }
  }

  private StoredLedger getLedger() throws IOException {
    return new StoredLedger(root.resolve("data/V00/ledger"), directory.readConfig().clusterId(), 0);
  }
}
