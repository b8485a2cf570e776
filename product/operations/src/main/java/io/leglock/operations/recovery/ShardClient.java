package io.leglock.operations.recovery;

import io.leglock.client.LeglockClient;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.ShardControls;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one shard's outcomes, and writes to it while it is stopped. Each method blocks. */
public record ShardClient(LeglockClient client, int index) {
  /** Well under the frame limit of a request. */
  private static final int MAX_BATCH_BYTES = 24 << 10;

  /** Reads the shard's state. Its {@code nextPosition} is the outcome count. */
  public RecoveryReply readState() {
    return sendRequest(Long.MAX_VALUE, null);
  }

  /** Passes on at least the outcomes that the shard had at the call, in feed order. */
  void readOutcomes(Consumer<List<FinalGroup>> pageConsumer) {
    long endPosition = readState().nextPosition();
    for (long position = 0; position < endPosition; ) {
      RecoveryReply page = sendRequest(position, null);
      pageConsumer.accept(page.groups());
      position = page.nextPosition();
    }
  }

  void writeOutcomes(List<FinalGroup> groups) {
    if (groups.size() > 1
        && new Encoder().writeList(groups).toByteArray().length > MAX_BATCH_BYTES) {
      writeOutcomes(groups.subList(0, groups.size() / 2));
      writeOutcomes(groups.subList(groups.size() / 2, groups.size()));
    } else {
      applyChange(new RecoveryChange(ShardControls.NONE, groups, List.of(), List.of()));
    }
  }

  void applyChange(RecoveryChange change) {
    if (!sendRequest(0, change).isStopped() && change.ledgerEnds().isEmpty()) {
      throw new ClusterException("shard " + index + " is no longer stopped");
    }
  }

  private RecoveryReply sendRequest(long position, @Nullable RecoveryChange change) {
    try {
      return client.sendRecoveryRequest(index, position, change).join();
    } catch (CompletionException e) {
      throw new ClusterException(
          "shard " + index + ": " + Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }
}
