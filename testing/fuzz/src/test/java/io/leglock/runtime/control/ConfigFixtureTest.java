package io.leglock.runtime.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.formats.Fixtures;
import io.leglock.protocol.codec.Encoder;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfigFixtureTest {
  private static final String FORMAT_1_FILE = "stored-config.yaml";
  private static final String FORMAT_2_FILE = "stored-config-2.txt";
  private static final String FORMAT_3_FILE = "stored-config-3.txt";

  @Test
  void formatsAndParsesTheSuccessorOfARecordOfFormat1() throws IOException {
    ConfigRecord first = ConfigRecord.parseText(FORMAT_1_FILE, Fixtures.readText(FORMAT_1_FILE));
    ConfigRecord next =
        first.createSuccessor(first.config().withRevision(6), "desk", "a change", Instant.EPOCH);

    assertThat(first.toVersion()).isEqualTo(new ConfigVersion(true, 5, ""));
    Fixtures.assertText(FORMAT_3_FILE, next.formatText());
    assertThat(ConfigRecord.parseText(FORMAT_2_FILE, Fixtures.readText(FORMAT_2_FILE)))
        .isEqualTo(next);
  }

  @Test
  void formatsAndParsesUnfinishedMoves() throws IOException {
    ConfigRecord moving =
        ConfigRecord.parseText(FORMAT_3_FILE, Fixtures.readText(FORMAT_3_FILE))
            .withMoves(
                new Moves(false, List.of(new Moves.FormerPlacement(0, List.of(0))), List.of(1)));

    Fixtures.assertText("stored-config-3-moving.txt", moving.formatText());
    assertThat(ConfigRecord.parseText("the text", moving.formatText())).isEqualTo(moving);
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

  private static ConfigEntry decodeFormat1(long... revisions) throws IOException {
    Encoder out = new Encoder().writeInt(1).writeInt(revisions.length);
    for (long revision : revisions) {
      out.writeLong(revision).writeString("author").writeString("time").writeString("description");
    }
    return ConfigEntry.decodeBytes(out.writeString(Fixtures.readText(FORMAT_1_FILE)).toByteArray());
  }
}
