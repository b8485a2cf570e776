package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the group that reaches the coordinator with the terms of the order message. */
class OrderTermsTest extends FixGatewayFixture {
  private static final String PARTIES = "453=1|448=jdoe|447=D|452=11";
  private static final String LIST =
      "35=E|116=A0008|66=ID|394=3|68=2|73=2"
          + ("|11=a|67=1|" + PARTIES + "|75=20270108|1=A0007|100=V00|55=S0001|54=1|38=10|44=101")
          + ("|11=b|67=2|" + PARTIES + "|1=A0007|100=V01|55=S0002|54=2|38=20|44=99|20010=-20");
  private static final String MULTILEG =
      ("35=AB|116=A0008|11=ID|" + PARTIES + "|75=20270108|1=A0007|54=B|55=[N/A]|555=2")
          + "|600=S0001|616=V00|623=1|624=1|566=101|600=S0002|616=V01|624=2|687=20|654=b|566=99"
          + "|60=NOW|38=10|40=2|44=-2";
  private static final Leg BUY_LEG = new Leg(0, 1, Side.BUY, 10, 10_100);
  private static final Leg SELL_LEG = new Leg(1, 2, Side.SELL, 20, 9_900);

  private FixPeer peer;
  private int sequence = 1;
  private String lastReply = "";

  @BeforeEach
  void openPeer() throws Exception {
    peer = new FixPeer(gateway.getPort(), "A");
    peer.runScript("> " + LOGON + "|20001=7001; < 35=A");
  }

  @AfterEach
  void closePeer() throws Exception {
    peer.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST, MULTILEG})
  void honoursNetLimitAtEveryPositionOfBody(String order) throws Exception {
    List<String> fields = splitFields(order.replaceFirst("\\|(20010=-20|44=-2)$", ""));
    for (int index = 2; index <= fields.size(); index++) {
      // A repeating group has no entry before its first field.
      if (!fields.get(index - 1).matches("(73|555|453)=.*")) {
        assertTraded(insertField(fields, index, "20010=-20"), "-20", BUY_LEG, SELL_LEG);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST, MULTILEG})
  void honoursOrRejectsEveryTagAtEveryPosition(String order) throws Exception {
    assertTraded(order, "-20", BUY_LEG, SELL_LEG);
    int fieldCount = splitFields(order).size();
    for (int source = 1; source < fieldCount; source++) {
      for (int target = 1; target < fieldCount; target++) {
        List<String> fields = splitFields(order);
        String field = fields.remove(source);
        if (field.equals("566=99") && fields.get(target - 1).equals("555=2")) {
          continue; // This is another valid order, whose legs each start with LegPrice(566).
        }
        String moved = insertField(fields, target, field);
        Group group = submitOrder(moved);
        if (group != null) {
          assertThat(group).as(moved).isEqualTo(createGroup("-20", BUY_LEG, SELL_LEG));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST, MULTILEG})
  void rejectsSecondValueOfEveryTagAtEveryPosition(String order) throws Exception {
    List<String> fields = splitFields(order);
    for (String field : fields) {
      if (field.matches("(1|11|38|44|54|55|66|75|100|116|566|600|616|624|687|20010)=.*")) {
        String changed = field.substring(0, field.length() - 1) + (field.endsWith("1") ? 2 : 1);
        for (int index = 1; index <= fields.size(); index++) {
          String repeated = insertField(fields, index, changed);
          assertThat(submitOrder(repeated)).as(repeated).isNull();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST, MULTILEG})
  void rejectsUnreadTermAtEveryPosition(String order) throws Exception {
    List<String> fields = splitFields(order);
    for (String term :
        List.of(
            "99=95", "202=5", "612=5", "15=EUR", "167=OPT", "59=0", "20075=20270109", "7002=X")) {
      for (int index = 1; index <= fields.size(); index++) {
        String changed = insertField(fields, index, term);
        assertThat(submitOrder(changed)).as(changed).isNull();
        assertThat(lastReply).doesNotContainIgnoringCase("ignore");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {611, 612, 202, 207, 15, 99, 40, 59, 44, 452, 555, 78, 128, 20_010, 20_075})
  void refusesLogonThatIgnoresTerm(int tag) throws Exception {
    try (FixPeer other = new FixPeer(gateway.getPort(), "B")) {
      other.sendMessage(LOGON + "|20001=7001," + tag);
      assertThat(other.expectMessage("35=5")).contains("(" + tag + "), which can change an order");
    }
  }

  @Test
  void acceptsFieldsOfLegsInAnyOrder() throws Exception {
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      List<String> fields = splitFields("600=S000#|616=V0#|623=#|624=#|566=10#|654=#|556=USD");
      Collections.shuffle(fields, random);
      String leg = "|" + String.join("|", fields);
      assertTraded(
          MULTILEG.replaceFirst("\\|600=.*566=99", leg.replace('#', '1') + leg.replace('#', '2')),
          "-20",
          new Leg(1, 1, Side.BUY, 10, 10_100),
          new Leg(2, 2, Side.SELL, 20, 10_200));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"167=MLEG", "167=CS", "15=USD", "7001=X", "354=7|355=a|44=1|", "229=20270108"})
  void acceptsFieldThatChangesNothing(String field) throws Exception {
    assertTraded(MULTILEG + "|" + field, "-20", BUY_LEG, SELL_LEG);
  }

  @Test
  void sellsSpreadByReversingLegsAndNetPrice() throws Exception {
    assertTraded(
        MULTILEG.replace("54=B", "54=2").replace("44=-2", "44=-97.5"),
        "975",
        new Leg(0, 1, Side.SELL, 10, 10_100),
        new Leg(1, 2, Side.BUY, 20, 9_900));
    assertThat(lastReply).contains("|54=2|").containsPattern("\\|31=-97(\\.0*)?\\|");
  }

  @Test
  void tradesNetPriceWithoutLegPrices() throws Exception {
    assertTraded(
        MULTILEG.replaceAll("\\|566=\\d+", ""),
        "-20",
        new Leg(0, 1, Side.BUY, 10, 1_000_000_000),
        new Leg(1, 2, Side.SELL, 20, 1));
  }

  @ParameterizedTest
  @CsvSource({
    "'623=1(.*)\\|38=10', '687=10$1', OrderQty(38) is missing",
    "'623=1(.*)687=20', '687=1$1687=2', a ratio goes in LegRatioQty(623)",
    "'623=1(.*)687=20(.*)38=10', '687=1$1687=2$238=2', legs[0].LegQty(687) is 1",
    "'623=1(.*)687=20(.*)38=10', '687=2$1687=3$238=2', legs[1].LegQty(687) is 3",
    "'\\|566=99(.*)\\|44=-2', $1, legs[1].LegPrice(566) is missing",
    "'54=B(.*)624=2', '54=2$1624=5', legs[1].LegSide(624) is 5",
    "54=B, 54=C, Side(54) is C",
    "44=-2, 44=-2|20010=1, Price(44) is -2",
    "44=-2, 44=-2|15=EUR, Currency(15) is EUR (expected USD)",
    "654=b, 611=20270319|612=100, legs[1].LegMaturityDate(611) is 20270319",
    "654=b, 687=21, LegQty(687) is 20 (the tag appears more than once)"
  })
  void namesCauseOfRejection(String regex, String replacement, String expectedText)
      throws Exception {
    assertThat(submitOrder(MULTILEG.replaceFirst(regex, replacement))).isNull();
    assertThat(lastReply).contains(expectedText).doesNotContain("IgnoredTags");
  }

  @Test
  void rejectsLookupWithTwoTradeDates() throws Exception {
    peer.sendMessage("35=K|34=2|66=a|60=NOW|75=20270108|20075=20270109");
    assertThat(peer.expectMessage("35=j|380=0")).contains("(20075) is 20270109");
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST, MULTILEG})
  void acceptsOnlyOneValidGroupTag(String order) throws Exception {
    assertTraded(order + "|20011=" + "x".repeat(128), "-20", BUY_LEG, SELL_LEG);
    for (String invalid :
        List.of(
            order + "|20011=" + "x".repeat(129),
            order + "|20011=a\tb",
            order.replace("|116=A0008", "|116=A0008|20011=a") + "|20011=b")) {
      assertThat(submitOrder(invalid)).as(invalid).isNull();
      assertThat(lastReply).contains("20011");
    }
  }

  private void assertTraded(String order, String maxNetCost, Leg... legs) throws Exception {
    Group group = submitOrder(order);
    assertThat(group).as("%s got %s", order, lastReply).isEqualTo(createGroup(maxNetCost, legs));
  }

  private Group createGroup(String maxNetCost, Leg... legs) {
    return new Group(new GroupId(7, "g" + sequence), List.of(legs), new BigDecimal(maxNetCost))
        .withTradeDate(LocalDate.of(2027, 1, 8));
  }

  /** Sends {@code order} with a new ID, and returns the group that it started, if any. */
  private @Nullable Group submitOrder(String order) throws Exception {
    coordinator.groups.clear();
    sequence++;
    peer.sendMessage(
        order.replaceFirst("\\|", "|34=" + sequence + "|").replace("=ID", "=g" + sequence));
    do {
      lastReply = peer.readMessage();
    } while (lastReply.contains("|35=8|") && !lastReply.contains("|442=3|"));
    assertThat(lastReply).as(order).containsPattern("\\|35=[38Nj]\\|");
    return coordinator.groups.values().stream().findAny().orElse(null);
  }

  private static List<String> splitFields(String order) {
    return new ArrayList<>(List.of(order.split("\\|", -1)));
  }

  private static String insertField(List<String> fields, int index, String field) {
    List<String> result = new ArrayList<>(fields);
    result.add(index, field);
    return String.join("|", result);
  }
}
