package io.leglock.operations.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.GroupId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SequenceOwnersTest {
  private final ScratchFile file = new ScratchFile();

  @AfterEach
  void closeFile() {
    file.close();
  }

  @Test
  void distinguishesIdsWithEqualHashes() {
    GroupId first = new GroupId(7, "01d2ee0a-e40a-48dc-8000-000000000001");
    GroupId second = new GroupId(7, "01d2ee0a-e40a-48dc-8000-000000000002");
    assertThat(second.computeHash()).isEqualTo(first.computeHash());
    SequenceOwners owners = new SequenceOwners(file);

    owners.addOwner(5, first);

    assertThat(owners.hasOtherOwner(5, first)).isFalse();
    assertThat(owners.hasOtherOwner(5, second)).isTrue();
  }

  @Test
  void distinguishesIdsWhoseSeededHashesHaveEqualIntegerFolds() {
    Map<Integer, GroupId> idsByHash = new HashMap<>();
    GroupId first = null;
    GroupId second = null;
    for (int index = 0; first == null; index++) {
      second = new GroupId(7, "id-" + index);
      first = idsByHash.put(Long.hashCode(second.computeSeededHash()) | 1, second);
    }
    SequenceOwners owners = new SequenceOwners(file);

    owners.addOwner(5, first);

    assertThat(owners.hasOtherOwner(5, Objects.requireNonNull(second))).isTrue();
  }
}
