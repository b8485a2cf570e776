package io.leglock.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.Quarantine;
import io.leglock.transport.RecoveryFence.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryMarkersTest {
  private static final List<String> REPLICA_NAMES =
      List.of("log-0", "log-1", "config-log", "archive");

  private static final long FUTURE_MS = 100_000_000_000_000L;

  @TempDir Path dataPath;
  private int restartCount;

  @BeforeEach
  void createReplicas() throws IOException {
    for (String name : REPLICA_NAMES) {
      Files.createDirectory(dataPath.resolve(name));
    }
  }

  @Test
  void quarantinesReplicasThatMissedARecovery() throws IOException {
    openMarkers(100).recordRecovery(200);
    assertThat(restartCount).isEqualTo(1);

    assertThat(openMarkers(300).getTimes()).isEqualTo(new Times(200, 200));
    REPLICA_NAMES.forEach(name -> assertThat(dataPath.resolve(name)).doesNotExist());
    assertThat(Quarantine.listDirectories(dataPath)).hasSameSizeAs(REPLICA_NAMES);
  }

  @Test
  void keepsReplicasThatJoinedTheRecoveryEvenIfTheMarkerIsDamaged() throws IOException {
    RecoveryMarkers markers = openMarkers(100);
    markers.joinRecovery(200);
    markers.recordRecovery(200);
    Files.writeString(dataPath.resolve("valid-since"), "damaged");

    assertThat(openMarkers(300).getTimes()).isEqualTo(new Times(200, 200));
    assertThat(restartCount).isZero();
    assertThat(Quarantine.listDirectories(dataPath)).isEmpty();
  }

  @Test
  void keepsReplicasIfTheMarkerIsDamagedAndTheClockIsBehindTheRecovery() throws IOException {
    RecoveryMarkers markers = openMarkers(100);
    markers.joinRecovery(200);
    markers.recordRecovery(200);
    Files.writeString(dataPath.resolve("valid-since"), "damaged");

    assertThat(openMarkers(150).getTimes()).isEqualTo(new Times(200, 200));
    assertThat(Quarantine.listDirectories(dataPath)).isEmpty();
  }

  @Test
  void quarantinesOldReplicasWhoseMarkerIsDamaged() throws IOException {
    openMarkers(100);
    Files.writeString(dataPath.resolve("valid-since"), "damaged");

    openMarkers(300).recordRecovery(200);

    assertThat(restartCount).isEqualTo(1);
  }

  @Test
  void quarantinesReplicasOfAReleaseWithoutMarkers() throws IOException {
    openMarkers(300).recordRecovery(200);

    assertThat(restartCount).isEqualTo(1);
  }

  @Test
  void keepsADirectoryThatWasCreatedAfterTheRecovery() throws IOException {
    deleteReplicas();

    openMarkers(300).recordRecovery(200);

    assertThat(openMarkers(400).getTimes()).isEqualTo(new Times(200, 200));
    assertThat(restartCount).isZero();
  }

  @Test
  void refusesARecoveryFromTheFuture() throws IOException {
    RecoveryMarkers markers = openMarkers(100);

    assertThatThrownBy(() -> markers.prepareRecovery(60_000, 100))
        .hasMessageContaining("1970-01-01T00:01:00Z differs from this node's");
    assertThat(markers.getTimes()).isEqualTo(new Times(0, 0));
  }

  @Test
  void refusesARecoveryFromThePast() throws IOException {
    RecoveryMarkers markers = openMarkers(60_000);

    assertThatThrownBy(() -> markers.prepareRecovery(100, 60_000))
        .hasMessageContaining("correct the clocks");
  }

  @Test
  void ignoresAPeersRecoveryFromTheFuture() throws IOException {
    RecoveryMarkers markers = openMarkers(100);
    markers.joinRecovery(200);
    markers.recordRecovery(200);
    markers.recordRecovery(Long.MAX_VALUE);
    assertThat(restartCount).isZero();
  }

  @Test
  void quarantinesReplicasWhoseFirstStartHadAFastClock() throws IOException {
    deleteReplicas();
    openMarkers(60_000).recordRecovery(0);
    createReplicas();

    openMarkers(70_000).recordRecovery(200);
    assertThat(restartCount).isEqualTo(1);
  }

  @Test
  void newDirectoryJoinsAClusterWhoseRecoveryHadAFastClock() throws IOException {
    deleteReplicas();
    RecoveryMarkers markers = openMarkers(100);
    markers.recordRecovery(FUTURE_MS);

    assertThat(markers.getTimes()).isEqualTo(new Times(FUTURE_MS, FUTURE_MS));
    assertThat(restartCount).isZero();
  }

  @Test
  void nextRecoveryFollowsOneWithAFastClock(@TempDir Path venuePath) throws IOException {
    RecoveryMarkers markers = openMarkers(100);
    markers.joinRecovery(FUTURE_MS);
    markers.recordRecovery(FUTURE_MS);
    FileLabel venueLabel = new FileLabel("test/V00");
    new VenueRecoveryMarker(venuePath, venueLabel).recordRecovery(FUTURE_MS);
    new VenueRecoveryMarker(venuePath, venueLabel).recordRecovery(200);

    assertThat(new VenueRecoveryMarker(venuePath, venueLabel).readTimeMs()).isEqualTo(FUTURE_MS);
    assertThat(openMarkers(100).prepareRecovery(100, 100)).isEqualTo(FUTURE_MS);
    openMarkers(100).recordRecovery(FUTURE_MS + 1);
    assertThat(restartCount).isEqualTo(1);
  }

  private void deleteReplicas() throws IOException {
    for (String name : REPLICA_NAMES) {
      Files.delete(dataPath.resolve(name));
    }
  }

  @Test
  void quarantinesOldReplicasWhoseMarkerIsFromTheFuture() throws IOException {
    openMarkers(60_000).joinRecovery(60_000);

    openMarkers(300).recordRecovery(200);

    assertThat(restartCount).isEqualTo(1);
  }

  private RecoveryMarkers openMarkers(long nowMs) throws IOException {
    return new RecoveryMarkers(dataPath, new FileLabel("test/C0"), nowMs, () -> restartCount++);
  }
}
