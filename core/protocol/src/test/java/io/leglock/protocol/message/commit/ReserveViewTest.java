package io.leglock.protocol.message.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReserveViewTest {
  private final ReserveView view = new ReserveView();

  @Test
  void keepsNoFieldOfThePreviousMessage() {
    for (int legCount : List.of(3, Group.MAX_LEG_COUNT, 1)) {
      Reserve reserve = createReserve(legCount);
      view.wrap(new Decoder(encodeFields(reserve)));

      assertThat(view.toRecord()).isEqualTo(reserve);
      assertThat(new Encoder().write(view).toByteArray()).isEqualTo(encodeFields(reserve));
    }
  }

  @Test
  void keepsCopiesValidAfterTheViewAndItsBufferAreReused() {
    byte[] bytes = encodeFields(createReserve(3));
    view.wrap(new Decoder(bytes));
    Reserve record = view.toRecord();
    ReserveView owningView = view.toOwningView();

    Arrays.fill(bytes, (byte) 0xFF);
    view.wrap(new Decoder(encodeFields(createReserve(1))));

    assertThat(record).isEqualTo(createReserve(3));
    assertThat(owningView.toRecord()).isEqualTo(record);
    assertThat(new Encoder().write(owningView).toByteArray()).isEqualTo(encodeFields(record));
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = encodeFields(createReserve(2));
    for (int length = 0; length < bytes.length; length++) {
      Decoder in = new Decoder(bytes, 0, length);
      assertThatThrownBy(() -> view.wrap(in)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void rejectsNoLegAndALegIndexThatNoGroupHas() {
    for (int legCount : List.of(0, Group.MAX_LEG_COUNT + 1)) {
      Decoder in = new Decoder(encodeFields(createReserve(legCount)));
      assertThatThrownBy(() -> view.wrap(in))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageEndingWith("expected 1 to 63");
    }
  }

  private static Reserve createReserve(int legCount) {
    List<Side> sides = List.of(Side.values());
    List<IndexedLeg> legs =
        IntStream.range(0, legCount)
            .mapToObj(
                index ->
                    new IndexedLeg(
                        index,
                        new Leg(
                            4, 900 + index, sides.get(index % sides.size()), legCount, index - 1)))
            .toList();
    VenueOrder order = new VenueOrder(new GroupId(7, "group-" + legCount), legs);
    List<Integer> venues = IntStream.rangeClosed(0, legCount).boxed().toList();
    return new Reserve(2, 1L << 40, order, 50, 1_000 + legCount, 49, venues);
  }

  private static byte[] encodeFields(Reserve reserve) {
    return new Encoder().write(reserve).toByteArray();
  }
}
