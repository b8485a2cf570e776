package io.leglock.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompletedGroupsTest {
  @Test
  void limitsTheBytesThatASnapshotHolds() {
    CompletedGroups groups = new CompletedGroups();
    Outcome outcome =
        Outcome.ofCommit(Collections.nCopies(60_000, new Fill(0, 1L << 40, 1L << 40)));
    int groupCount = 0;
    while (groupCount < 100) {
      FinalGroup group =
          new FinalGroup(groupCount, new Group(new GroupId(groupCount, "id"), List.of()), outcome);
      if (groups.findExceededLimit(List.of(group)) != null) {
        break;
      }
      groups.putGroup(group);
      groupCount++;
    }

    assertThat(groupCount * new Encoder().write(outcome).getLength()).isBetween(23 << 20, 24 << 20);
  }
}
