package io.leglock.protocol.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTest {
  private static final Catalog CATALOG = new Catalog(40, 1_000, 3_000);
  private static final Leg LEG = new Leg(0, 0, Side.BUY, 10, 10_025);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      V40 | S0001 | 1          | 1      | legs[1].venue "V40" is unknown: expected V00 to V39
      V3  | S0001 | 1          | 1      | venue "V3" is unknown
      V03 | S1000 | 1          | 1      | legs[1].symbol "S1000" is unknown
      V03 | S0001 | 0          | 1      | legs[1].quantity 0 is outside
      V03 | S0001 | 1000000001 | 1      | legs[1].quantity 1000000001 is outside
      V03 | S0001 | 1          | 1.005  | limitPrice 1.005 is not a multiple
      V03 | S0001 | 1          | 0      | limitPrice 0 is outside
      V03 | S0001 | 1          | 1E+999 | limitPrice 1E+999 is outside
      """)
  void namesTheInvalidFieldAndValue(
      String venue, String symbol, long quantity, BigDecimal price, String expected) {
    assertThatThrownBy(
            () ->
                CATALOG.validateGroup(
                    Group.of(
                        "A0001",
                        "a",
                        List.of(LEG, Leg.of(venue, symbol, Side.SELL, quantity, price)))))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageStartingWith(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7})
  void rejectsLegCount(int legCount) {
    assertThatThrownBy(
            () -> CATALOG.validateGroup(Group.of("A0001", "a", Collections.nCopies(legCount, LEG))))
        .hasMessage("legs has " + legCount + " entries: expected 2 to 6");
  }

  @Test
  void rejectsIdsThatAreEmptyTooLongOrNotPrintable() {
    for (String text : List.of("", "x".repeat(65), "a\nb")) {
      assertThatThrownBy(() -> CATALOG.validateId(new GroupId(0, text)))
          .hasMessageStartingWith("id has");
    }
  }

  @Property(seed = "1")
  void restoresUuidsAndSimilarIdsExactly(@ForAll long high, @ForAll long low) {
    String uuid = new UUID(high, low).toString();
    for (String text :
        List.of(
            uuid,
            uuid.toUpperCase(Locale.ROOT),
            uuid.replace('-', '0'),
            uuid.replace('a', 'g'),
            uuid + "0")) {
      GroupId id = new GroupId(7, text);
      GroupId decoded = GroupId.decode(new Decoder(new Encoder().write(id).toByteArray()));
      assertThat(decoded).isEqualTo(id).hasSameHashCodeAs(id).isNotEqualTo(new GroupId(8, text));
      assertThat(decoded.text()).isEqualTo(text);
      assertThat(decoded.equals(new GroupId(7, uuid))).isEqualTo(text.equals(uuid));
    }
    assertThat(new Encoder().write(new GroupId(7, uuid)).getLength()).isEqualTo(18);
  }

  /** Stored outcomes are found by this hash, so a change needs new data and wire versions. */
  @Test
  void keepsTheIdHashStable() {
    assertThat(new GroupId(7, "basket-1").computeHash()).isEqualTo(3116563653042207394L);
    assertThat(new GroupId(7, "123e4567-e89b-12d3-a456-426614174000").computeHash())
        .isEqualTo(3211459973152803657L);
  }

  @Test
  void acceptsNumberedNamesInLowerCase() {
    assertThat(
            Group.of("a0007", "id", List.of(Leg.of("v01", "s0002", Side.BUY, 1, BigDecimal.ONE))))
        .isEqualTo(new Group(new GroupId(7, "id"), List.of(new Leg(1, 2, Side.BUY, 1, 100))));
  }
}
