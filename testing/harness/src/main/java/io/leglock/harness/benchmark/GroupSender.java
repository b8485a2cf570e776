package io.leglock.harness.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Submits groups through one interface, and converts its answers for the checker. */
interface GroupSender extends AutoCloseable {
  /** Exactly one component is null. */
  record Answer(@Nullable Outcome outcome, @Nullable ErrorCode error) {
    static Answer ofAbort(String code) {
      return new Answer(Outcome.ofAbort(AbortReason.of(AbortCode.valueOf(code))), null);
    }

    /** Converts a result as HTTP and the {@code submit} command write it. */
    static Answer parseJson(JsonNode result) {
      String status = result.get("status").asText();
      if (!status.equals("COMMITTED")) {
        String code = result.get(result.has("code") ? "code" : "reasonCode").asText();
        return status.equals("ABORTED") ? ofAbort(code) : new Answer(null, ErrorCode.valueOf(code));
      }
      List<Fill> fills = new ArrayList<>();
      for (int legIndex = 0; legIndex < result.get("legs").size(); legIndex++) {
        for (JsonNode fill : result.get("legs").get(legIndex).get("fills")) {
          fills.add(
              new Fill(
                  legIndex,
                  fill.get("quantity").asLong(),
                  Prices.toTicks(new BigDecimal(fill.get("price").asText()))));
        }
      }
      return new Answer(Outcome.ofCommit(fills), null);
    }
  }

  /** One thread calls this. It blocks while the interface has no capacity. */
  CompletableFuture<Answer> submitGroup(Group group) throws IOException, InterruptedException;

  @Override
  default void close() {}

  static GroupSender ofClient(LeglockClient client) {
    return group ->
        client.submit(group).thenApply(result -> new Answer(result.outcome(), result.errorCode()));
  }
}
