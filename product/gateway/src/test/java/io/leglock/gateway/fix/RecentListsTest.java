package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentListsTest {
  @Test
  void distinguishesIdsWithEqualHashes() {
    List<Leg> legs = List.of(new Leg(0, 1, Side.BUY, 1, 1), new Leg(1, 1, Side.SELL, 1, 1));
    Group first = new Group(new GroupId(7, "01d2ee0a-e40a-48dc-8000-000000000001"), legs);
    Group second = new Group(new GroupId(7, "01d2ee0a-e40a-48dc-8000-000000000002"), legs);
    assertThat(second.id().computeHash()).isEqualTo(first.id().computeHash());
    RecentLists lists = new RecentLists();

    lists.addCopy(first, List.of("a", "b"));
    lists.addCopy(second, List.of("c", "d"));

    assertThat(lists.findClientOrderIds(second, Markets.NUMBERED)).containsExactly("c", "d");
  }
}
