package io.leglock.client;

import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The {@link HaltReply} of every shard. They differ after a change that reached only some. */
record ShardHalts(List<ClientReply> replies) {
  /** Returns each account's halt with the highest ID, in account order. */
  List<Halt> listLatest() {
    Map<Integer, Halt> latestByAccount = new TreeMap<>();
    for (ClientReply reply : replies) {
      for (Halt halt : ((HaltReply) reply).halts()) {
        latestByAccount.merge(
            halt.account(), halt, BinaryOperator.maxBy(Comparator.comparingLong(Halt::haltId)));
      }
    }
    return List.copyOf(latestByAccount.values());
  }

  Optional<Halt> findLatest(int account) {
    return listLatest().stream().filter(halt -> halt.account() == account).findFirst();
  }

  boolean isOnEveryShard(Halt halt) {
    return replies.stream().allMatch(reply -> ((HaltReply) reply).halts().contains(halt));
  }
}
