package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The views give the same values, hashes and stored bytes as the records. */
class GroupViewTest {
  private static final int GROUP_COUNT = 5_000;

  private final Random random = new Random(1);

  @Test
  void agreesWithTheRecord() {
    GroupView view = new GroupView();
    GroupOutline outline = new GroupOutline();
    GroupId previousId = new GroupId(0, "previous");
    for (int count = 0; count < GROUP_COUNT; count++) {
      Group group = drawGroup();
      Encoder layout = new Encoder();
      GroupView.writeLayout(layout, group);
      byte[] stored = new Encoder().write(group).toByteArray();

      view.wrap(new Decoder(layout.toByteArray()));

      assertThat(view.toGroup()).isEqualTo(group);
      assertThat(new Encoder().write(view).toByteArray()).isEqualTo(stored);
      for (IdView id : List.of(view.id(), outline.readId(stored, 0, stored.length))) {
        assertThat(id.toId()).isEqualTo(group.id());
        assertThat(id.computeHash()).isEqualTo(group.id().computeHash());
        assertThat(id.computeHash(count)).isEqualTo(group.id().computeHash(count));
        assertThat(id.isSameId(group.id())).isTrue();
        assertThat(id.isSameId(previousId)).isEqualTo(group.id().equals(previousId));
      }
      assertThat(outline.readVenues()).isEqualTo(group.legs().size());
      for (int legIndex = 0; legIndex < group.legs().size(); legIndex++) {
        Leg leg = group.legs().get(legIndex);
        assertThat(outline.getVenue(legIndex)).isEqualTo(leg.venue());
        assertThat(view.isNetPriced(legIndex)).isEqualTo(group.isNetPriced(leg));
      }
      previousId = group.id();
    }
  }

  @Test
  void forwardsASubmitWithItsChanges() {
    for (int count = 0; count < GROUP_COUNT; count++) {
      Group group = drawGroup();
      String tokenName = (count % 10 == 0 ? "é" : "desk-") + random.nextInt(100_000);
      Submitter submitter = new Submitter(tokenName, count, new OrderDetails(List.of("a"), 1));
      Submit submit = new Submit(1, group, 2, true, submitter);
      SubmitView view = SubmitView.of(submit);
      SubmitView copy = view.copy();
      Encoder storedSubmitter = new Encoder();
      view.encodeSubmitter(storedSubmitter);

      view.setRequestId(3).setStartDeadlineNs(4).setNeedsOutcome(false).setTokenName("other");

      assertThat(copy.toRecord()).isEqualTo(submit);
      assertThat(Submitter.decode(new Decoder(storedSubmitter.toByteArray()))).isEqualTo(submitter);
      assertThat(Submit.decode(new Decoder(new Encoder().write(view).toByteArray())))
          .isEqualTo(new Submit(3, group, 4, false, new Submitter("other", count)));
    }
  }

  /** Such a value would be stored in other bytes than the equal one, or could not be read. */
  @ParameterizedTest
  @CsvSource({"10, 1", "0, 1", "1, 19", "1, -2", "1, -1", "1000000000000000000, 0"})
  void rejectsANetCostThatIsNotNormalized(long unscaled, int scale) {
    byte[] bytes = GroupView.of(drawGroup()).toByteArray();
    LittleEndian.putInt(bytes, 4, scale);
    LittleEndian.putLong(bytes, 8, unscaled);

    assertThatThrownBy(() -> new GroupView().wrap(new Decoder(bytes)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("maxNetCost has unscaled value " + unscaled);
  }

  @ParameterizedTest
  @CsvSource({"-1, 0, venue", "0, -1, symbol"})
  void reportsANegativeIndexAsAnInvalidField(int venue, int symbol, String field) {
    Leg leg = new Leg(venue, symbol, Side.BUY, 1, 1);
    GroupView view = GroupView.of(new Group(new GroupId(0, "a"), List.of(leg, leg)));

    assertThatThrownBy(() -> new Catalog(2, 2, 2).validateGroup(view))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContaining("legs[0]." + field);
  }

  @ParameterizedTest
  @CsvSource({"0", "127", "128", "16383", "16384", "2097152"})
  void prefixesBytesWithTheirCount(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    Encoder out = new Encoder().writeInt(7);

    int start = out.startLengthPrefix();
    out.writeRaw(bytes, 0, byteCount).finishLengthPrefix(start);

    assertThat(out.toByteArray())
        .isEqualTo(new Encoder().writeInt(7).writeBytes(bytes).toByteArray());
  }

  private Group drawGroup() {
    List<Leg> legs = new ArrayList<>();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      int symbol = random.nextInt(2) * Catalog.FIRST_NAMED_INDEX + random.nextInt(1_000);
      Side side = List.of(Side.values()).get(random.nextInt(Side.values().length));
      long limitTicks =
          random.nextInt(4) == 0
              ? Leg.getWidestLimitTicks(symbol, side)
              : random.nextLong() >> random.nextInt(14, 64);
      legs.add(new Leg(random.nextInt(300), symbol, side, random.nextInt(1, 1 << 20), limitTicks));
    }
    String text =
        switch (random.nextInt(3)) {
          case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 1 -> Long.toHexString(random.nextLong()).repeat(4).substring(random.nextInt(40));
          default -> "größe-" + random.nextInt(3);
        };
    GroupId id =
        new GroupId(random.nextInt(3), text)
            .withTradeDate(random.nextBoolean() ? LocalDate.of(2099, 12, 31) : null);
    BigDecimal maxNetCost = BigDecimal.valueOf(random.nextInt(), random.nextInt(-3, 9));
    return new Group(id, legs, random.nextBoolean() ? maxNetCost : null);
  }
}
