package io.leglock.coordinator;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.storage.archive.ArchiveStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Three {@link ScriptedShard}s that share credit limits. Each lot of a group is 200 USD. */
final class CreditShards {
  static final int SHARD_COUNT = 3;
  static final long AMOUNT_PER_LOT = 2_000_000;
  static final long PRICE_TICKS = 10_000;

  final List<ScriptedShard> scripts =
      IntStream.range(0, SHARD_COUNT).mapToObj(CreditShards::createShard).toList();

  /** Every message between shards, whether it was delivered or not. */
  final List<ShardMessage> sentMessages = new ArrayList<>();

  Predicate<ShardMessage> isDelivered = message -> true;
  long sellTicks = PRICE_TICKS;
  Verdict venueVerdict = Verdict.COMMIT;
  private int groupCount;

  private static ScriptedShard createShard(int index) {
    ScriptedShard script =
        new ScriptedShard(
            ArchiveStore.createInMemory().openArchive(index), 1_000, index, SHARD_COUNT);
    script.electLeader().commitLog();
    return script;
  }

  /** Returns a limit that accounts 0 to 4 share. */
  static CreditLimit createLimit(long lots, long loweredAtMs) {
    AccountSet accounts = AccountSet.of(List.of(new AccountRange(0, 4)));
    return new CreditLimit("desk", accounts, false, "USD", lots * AMOUNT_PER_LOT, 0, loweredAtMs);
  }

  Group createGroup(int account, long lots) {
    return new Group(
        new GroupId(account, "group-" + groupCount++),
        List.of(new Leg(0, 1, Side.BUY, lots, PRICE_TICKS), new Leg(1, 2, Side.SELL, lots, 1)));
  }

  void setLimits(CreditLimit... limits) {
    scripts.forEach(script -> setLimits(script, limits));
  }

  static void setLimits(ScriptedShard script, CreditLimit... limits) {
    script.lane.setPolicy(script.lane.getPolicy().withCreditLimits(List.of(limits)));
  }

  String tradeLots(int shard, long lots) {
    return tradeGroup(shard, createGroup(0, lots));
  }

  String tradeGroup(int shard, Group group) {
    scripts.get(shard).submitGroup(group);
    return awaitResult(shard);
  }

  /** Returns COMMITTED, "ABORTED" with the reason, or the code of the refusal. */
  String awaitResult(int shard) {
    for (int stepCount = 0; stepCount < 5_000; stepCount++) {
      scripts.forEach(this::runStep);
      List<Message> replies = scripts.get(shard).takeConfirmedReplies();
      if (!replies.isEmpty() && replies.get(0) instanceof SubmitReply reply) {
        return reply.outcome().isCommitted()
            ? "COMMITTED"
            : "ABORTED " + reply.outcome().abortReason().code();
      } else if (!replies.isEmpty()) {
        return ((Rejection) replies.get(0)).code().name();
      }
    }
    throw new AssertionError("shard " + shard + " sent no reply");
  }

  void runStep(ScriptedShard script) {
    script.advanceTime(1);
    script.answerLogons();
    script.commitLog();
    answerVenueMessages(script);
    sendLocalMessages(script);
  }

  void sendLocalMessages(ScriptedShard script) {
    while (!script.lane.localMessages.isEmpty()) {
      ShardMessage message = script.lane.localMessages.remove();
      sentMessages.add(message);
      if (isDelivered.test(message)) {
        deliverMessage(message);
      }
    }
  }

  void deliverMessage(ShardMessage message) {
    ScriptedShard receiver = scripts.get(message.shard());
    receiver.shard.onNodeMessage(receiver.lane.getSelf(), message);
  }

  void answerVenueMessages(ScriptedShard script) {
    for (int venue = 0; venue < 2; venue++) {
      for (Message message : script.takeVenueMessages(venue)) {
        if (message instanceof Reserve reserve) {
          long lots = reserve.order().legs().get(0).leg().quantity();
          Fill fill = new Fill(venue, lots, venue == 0 ? PRICE_TICKS : sellTicks);
          script.receiveFrom(venue, new Vote(0, reserve.sequence(), null, List.of(fill)));
        } else if (message instanceof Confirm confirm) {
          script.receiveFrom(
              venue, new Resolved(0, confirm.sequence(), venueVerdict, script.getFirstEpoch()));
        }
      }
    }
  }
}
