package io.leglock.runtime.control;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.time.InstantSource;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Routes config messages to a process's follower and, on a coordinator node, to its log. */
final class ConfigActor implements Actor {
  private final ConfigStore store;
  private final ConfigFollower follower;
  private final @Nullable ConfigLog log;
  private final Metrics metrics;

  ConfigActor(
      ConfigStore store, ConfigFollower follower, @Nullable ConfigLog log, Metrics metrics) {
    this.store = store;
    this.follower = follower;
    this.log = log;
    this.metrics = metrics;
    store.saveRecord();
  }

  static ConfigActor createForNode(
      Address self,
      ConfigStore store,
      DurableLog durableLog,
      Network network,
      Random random,
      Metrics metrics,
      InstantSource clock,
      long nowNs) {
    ConfigFollower follower = new ConfigFollower(self, "", store, network, random, nowNs);
    return new ConfigActor(
        store,
        follower,
        new ConfigLog(self, store, follower, durableLog, network, random, clock, nowNs),
        metrics);
  }

  ConfigLog getLog() {
    return Objects.requireNonNull(log, "only a coordinator node has a config log");
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    ConfigMessage received = (ConfigMessage) message;
    Decoder in = new Decoder(received.payload());
    boolean isFromNode = sender.role() == Address.Role.COORDINATOR;
    try {
      if (received.kind() == ConfigMessage.Kind.POLL && log != null) {
        follower.answerPoll(sender, ConfigPoll.decode(in));
      } else if (received.kind() == ConfigMessage.Kind.POLL && isFromNode) {
        follower.reportVersion(sender.index(), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.POLL_REPLY && isFromNode) {
        follower.onReply(sender.index(), ConfigPoll.Reply.decode(in), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.TABLE_REQUEST && log != null) {
        follower.answerTableRequest(sender, in.readString(), in.readString());
      } else if (received.kind() == ConfigMessage.Kind.TABLE && isFromNode) {
        follower.onTable(sender.index(), MarketTable.decodeBytes(received.payload()), nowNs);
      } else if (received.kind() == ConfigMessage.Kind.CONSENSUS && isFromNode && log != null) {
        log.onConsensusMessage(sender, ConsensusMessage.decode(in), nowNs);
      } else {
        metrics.countEvent("config_message_rejected");
      }
    } catch (MalformedDataException e) {
      metrics.countEvent("config_message_rejected");
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {}

  @Override
  public long poll(long nowNs) {
    long deadlineNs = follower.poll(nowNs);
    if (log != null) {
      deadlineNs = Math.min(deadlineNs, log.poll(nowNs));
      metrics.getGauge("config_log_moving").set(log.isMoving() ? 1 : 0);
    }
    ConfigVersion version = store.getVersion();
    metrics.getGauge("config_revision").set(version.isCommitted() ? version.revision() : 0);
    return deadlineNs;
  }
}
