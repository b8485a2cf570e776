package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillLayoutTest {
  private static final List<Leg> LEGS =
      List.of(
          new Leg(9, 1, Side.BUY, 5, 50),
          new Leg(0, 1, Side.BUY, 10, 100),
          new Leg(9, 1, Side.BUY, 5, 50),
          new Leg(0, 2, Side.SELL_SHORT, 7, 200));
  private static final int LEG_MASK = 0b1010;
  private static final Fill BUY_FILL = new Fill(1, 10, 100);
  private static final Fill SELL_FILL = new Fill(3, 7, 200);

  @Test
  void acceptsFillsInAnyOrderWithinTheLimits() {
    assertThat(findInvalidLeg(new Fill(1, 4, 99), SELL_FILL, new Fill(1, 6, 100)))
        .isEqualTo(FillLayout.NO_LEG);
  }

  @Test
  void namesTheLegThatTheFillsDoNotCover() {
    assertThat(findInvalidLeg()).isEqualTo(1);
    assertThat(findInvalidLeg(BUY_FILL)).isEqualTo(3);
    assertThat(findInvalidLeg(new Fill(1, 10, 101), SELL_FILL)).isEqualTo(1);
    assertThat(findInvalidLeg(BUY_FILL, new Fill(3, 7, 199))).isEqualTo(3);
    assertThat(findInvalidLeg(BUY_FILL, new Fill(3, 6, 200))).isEqualTo(3);
    assertThat(findInvalidLeg(BUY_FILL, SELL_FILL, SELL_FILL)).isEqualTo(3);
    assertThat(findInvalidLeg(BUY_FILL, new Fill(3, 8, 200), new Fill(3, -1, 200))).isEqualTo(3);
    assertThat(findInvalidLeg(BUY_FILL, new Fill(3, (1L << 32) + 7, 200))).isEqualTo(3);
  }

  @Test
  void rejectsAFillOfAnotherVenuesLegAndTooManyFills() {
    assertThat(findInvalidLeg(BUY_FILL, SELL_FILL, new Fill(2, 5, 50))).isEqualTo(1);
    assertThat(
            findInvalidLeg(BUY_FILL, new Fill(3, 1, 200), new Fill(3, 1, 200), new Fill(3, 5, 200)))
        .isEqualTo(3);
  }

  /** Requires the same result for the legs of the whole group and for those of one venue. */
  private static int findInvalidLeg(Fill... fills) {
    int legIndex = findInvalidLeg(LEGS, -1, List.of(fills));
    assertThat(findInvalidLeg(List.of(LEGS.get(1), LEGS.get(3)), LEG_MASK, List.of(fills)))
        .isEqualTo(legIndex);
    return legIndex;
  }

  private static int findInvalidLeg(List<Leg> legs, int storedLegMask, List<Fill> fills) {
    Encoder out = new Encoder();
    legs.forEach(leg -> LegLayout.writeLeg(out, leg));
    int fillsOffset = out.getLength();
    FillLayout.writeFills(out, fills);
    byte[] bytes = out.toByteArray();
    return FillLayout.findInvalidLeg(
        bytes, 0, storedLegMask, LEG_MASK, bytes, fillsOffset, fills.size(), /* maxFillCount= */ 2);
  }
}
