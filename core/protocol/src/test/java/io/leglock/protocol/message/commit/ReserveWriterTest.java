package io.leglock.protocol.message.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IdLayout;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ReserveWriterTest {
  private final Random random = new Random(1);
  private final ReserveWriter writer = new ReserveWriter();

  @Test
  void writesTheBytesOfTheRecordForEachVenueOfRandomGroups() {
    for (int sequence = 0; sequence < 1_000; sequence++) {
      Group group = createGroup();
      setGroup(group, sequence);
      for (int venue : group.listVenues()) {
        Reserve expected =
            new Reserve(3, sequence, group.toVenueOrder(venue), 50, -7, 48, group.listVenues(), 99);

        writer.setVenue(venue, 50, -7, 48, 99);

        assertThat(writer.toRecord()).isEqualTo(expected);
        assertThat(new Encoder().write(writer).toByteArray())
            .isEqualTo(new Encoder().write(expected).toByteArray());
      }
    }
  }

  @Test
  void rejectsAVenueWithoutALeg() {
    setGroup(createGroup(), 9);

    assertThatThrownBy(() -> writer.setVenue(4, 50, 0, 48, 99))
        .hasMessage("venue 4 has no leg in sequence 9");
  }

  private void setGroup(Group group, long sequence) {
    Encoder bytes = new Encoder().writeFixedInt(-1);
    IdLayout.writeId(bytes, group.id());
    int legsOffset = bytes.getLength();
    group.legs().forEach(leg -> LegLayout.writeLeg(bytes, leg));
    writer.setGroup(3, sequence, bytes.getBuffer(), Integer.BYTES, legsOffset, group.legs().size());
  }

  private Group createGroup() {
    List<Leg> legs = new ArrayList<>();
    for (int count = random.nextInt(2, Group.MAX_LEG_COUNT + 1); count > 0; count--) {
      Side side = List.of(Side.values()).get(random.nextInt(Side.values().length));
      legs.add(
          new Leg(
              random.nextInt(4),
              random.nextInt(1 << 21),
              side,
              random.nextLong(),
              random.nextLong()));
    }
    String text =
        random.nextBoolean()
            ? new UUID(random.nextLong(), random.nextLong()).toString()
            : "x".repeat(random.nextInt(1, GroupId.MAX_LENGTH + 1));
    return new Group(new GroupId(random.nextInt(1 << 21), text), legs);
  }
}
