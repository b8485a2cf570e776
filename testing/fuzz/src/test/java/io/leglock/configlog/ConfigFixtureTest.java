package io.leglock.configlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.codec.Encoder;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.TokenConfig;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.PlacementTransition;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConfigFixtureTest {
  private static final String FORMAT_1_FILE = "stored-config.yaml";
  private static final String FORMAT_2_FILE = "stored-config-2.txt";
  private static final String FORMAT_3_FILE = "stored-config-3.txt";

  @Test
  void derivesTheSuccessorOfARecordOfFormat1AsFormats2And3StoredIt() throws IOException {
    ConfigRecord first = ConfigRecord.parseText(FORMAT_1_FILE, Fixtures.readText(FORMAT_1_FILE));
    ConfigRecord next =
        first.createSuccessor(first.config().withRevision(6), "desk", "a change", Instant.EPOCH);

    assertThat(first.toVersion()).isEqualTo(new ConfigVersion(true, 5, ""));
    assertThat(ConfigRecord.parseText(FORMAT_3_FILE, Fixtures.readText(FORMAT_3_FILE)))
        .isEqualTo(next);
    assertThat(ConfigRecord.parseText(FORMAT_2_FILE, Fixtures.readText(FORMAT_2_FILE)))
        .isEqualTo(next);
  }

  @Test
  void formatsAndParsesUnfinishedMoves() throws IOException {
    ConfigRecord moving =
        ConfigRecord.parseText(FORMAT_3_FILE, Fixtures.readText(FORMAT_3_FILE))
            .withTransition(new PlacementTransition(false, List.of(0), List.of(1)));

    assertThat(ConfigRecord.parseText("format 3", Fixtures.readText("stored-config-3-moving.txt")))
        .isEqualTo(moving);
    assertThat(ConfigRecord.parseText("the text", moving.formatText())).isEqualTo(moving);
  }

  @Test
  void formatsAndParsesGatewaysAndTheClusterVersion() throws IOException {
    ConfigRecord parent =
        ConfigRecord.parseText("format 3", Fixtures.readText("stored-config-3-moving.txt"));
    ProcessConfig gateway =
        new ProcessConfig("G0", "127.0.0.1", 7200, 7201, 7202, "a", true, null, Map.of());
    TokenConfig token = TokenConfig.ofRole("service-G0", "d".repeat(64), List.of(), Role.GATEWAY);
    ClusterConfig config =
        parent
            .config()
            .withClusterVersion(7)
            .withGateways(List.of(gateway))
            .withTokens(List.of(token))
            .withRevision(7);
    ConfigRecord next = parent.createSuccessor(config, "desk", "a gateway", Instant.EPOCH);

    Fixtures.assertText("stored-config-4.txt", next.formatText());
    assertThat(ConfigRecord.parseText("the text", next.formatText())).isEqualTo(next);
  }

  @Test
  void derivesOneHistoryFromEntriesAndFromASnapshotOfFormat1() throws IOException {
    ConfigRecord replayed =
        decodeFormat1(5).parseRecord(decodeFormat1(4).parseRecord(List.of()).history());

    assertThat(replayed).isEqualTo(decodeFormat1(4, 5).parseRecord(List.of()));
    assertThat(replayed.history().get(1))
        .isEqualTo(
            new ConfigChange(
                5,
                "104bbced1c2788cf3100d5287959c053160af600c69ee8d1b4a42cceb4d3eff1",
                "author",
                "time",
                "description"));
  }

  @Test
  void readsAnEntryOfFormat2() {
    assertThat(ConfigEntry.decodeBytes(HexFormat.of().parseHex("0204746578740103020304")))
        .isEqualTo(new ConfigEntry(List.of(), "text"));
  }

  private static ConfigEntry decodeFormat1(long... revisions) throws IOException {
    Encoder out = new Encoder().writeInt(1).writeInt(revisions.length);
    for (long revision : revisions) {
      out.writeLong(revision).writeString("author").writeString("time").writeString("description");
    }
    return ConfigEntry.decodeBytes(out.writeString(Fixtures.readText(FORMAT_1_FILE)).toByteArray());
  }
}
