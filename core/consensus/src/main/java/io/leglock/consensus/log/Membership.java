package io.leglock.consensus.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The members of a group from the log entry at {@code index} onward. */
public record Membership(long index, List<Integer> voters, List<Integer> learners)
    implements Encodable {
  static final Membership NONE = new Membership(0, List.of(), List.of());

  public static Membership createInitial(List<Integer> voters) {
    return new Membership(LogPosition.ORIGIN.index(), List.copyOf(voters), List.of());
  }

  public List<Integer> listMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean contains(int node) {
    return voters.contains(node) || learners.contains(node);
  }

  public int getMajority() {
    return voters.size() / 2 + 1;
  }

  /** Returns whether {@code isCounted} accepts a majority of the voters. */
  public boolean hasMajority(IntPredicate isCounted) {
    int voterCount = 0;
    for (int voter : voters) {
      voterCount += isCounted.test(voter) ? 1 : 0;
    }
    return voterCount >= getMajority();
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(index).writeIntList(voters).writeIntList(learners);
  }

  static Membership decode(Decoder in) {
    return new Membership(in.readLong(), in.readIntList(), in.readIntList());
  }
}
