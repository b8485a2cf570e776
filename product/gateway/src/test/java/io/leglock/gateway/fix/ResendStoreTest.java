package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResendStoreTest {
  @Test
  void keepsLatestMessagesWithinByteLimit() {
    ResendStore store = new ResendStore();
    List<String> sent =
        IntStream.range(0, 40_000).mapToObj(index -> index + "\u00E9".repeat(index % 900)).toList();
    for (int index = 0; index < sent.size(); index++) {
      store.set(index + 1, sent.get(index));
    }

    List<String> stored =
        store.readMessages(1, 39_999, ResendStore.MAX_BYTES).stream()
            .map(ResendStore.Entry::text)
            .toList();

    assertThat(stored).isEqualTo(sent.subList(39_999 - stored.size(), 39_999));
    assertThat(stored.stream().mapToInt(String::length).sum())
        .isBetween(ResendStore.MAX_BYTES * 9 / 10, ResendStore.MAX_BYTES);
  }

  @Test
  void neverKeepsTheEndOfAReplyWithoutItsStart() {
    ResendStore store = new ResendStore();
    SessionOutput output = new SessionOutput(store, "A");
    for (int listIndex = 0; listIndex < 2_000; listIndex++) {
      List<OutgoingMessage> reply =
          Stream.of("8", "8", "8", "8", "8", "8", "N").map(OutgoingMessage::new).toList();
      output.sendReplies(reply, ReplyRoute.NONE, /* isLoggedOn= */ false);
    }

    for (int chunkCount = 0; chunkCount < 5; chunkCount++) {
      store.removeOldestChunk();
      assertThat(store.readMessages(1, Integer.MAX_VALUE, 1).get(0).sequence() % 7).isEqualTo(1);
    }
  }
}
