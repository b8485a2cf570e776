package io.leglock.runtime.config.replication;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.transport.ActorHost;
import java.time.Instant;
import java.util.BitSet;

/** Gives venues their config lease in place of a coordinator node, for the venue certifier. */
public final class FixedConfigSource {
  private FixedConfigSource() {}

  /** Has {@code host} report {@code config} as committed. */
  public static void answerPolls(ActorHost host, ClusterConfig config) {
    ConfigRecord committed =
        ConfigRecord.ofFile(config)
            .createSuccessor(config, ConfigChange.FILE_AUTHOR, "", Instant.EPOCH)
            .withoutPolicy();
    ReportedConfigVersion reported = new ReportedConfigVersion("C0", committed.toVersion());
    String text = committed.formatText();
    host.setConfigReceiver(
        (sender, message) -> {
          if (message.kind() == ConfigMessage.Kind.POLL) {
            ConfigPoll poll = ConfigPoll.decode(new Decoder(message.payload()));
            ConfigPoll.Reply reply =
                new ConfigPoll.Reply(
                    poll.nonce(),
                    poll.sentNs(),
                    reported.version(),
                    config.accountCount(),
                    reported,
                    ConfigLease.DURATION.toNanos(),
                    new BitSet(),
                    new BitSet(),
                    new BitSet(),
                    /* areMovesFinished= */ true,
                    /* isReceiverRemoved= */ false,
                    text);
            host.send(sender, new ConfigMessage(ConfigMessage.Kind.POLL_REPLY, reply));
          }
        });
  }
}
