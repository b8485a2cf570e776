package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.protocol.access.AccessPolicy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EventStreamTest extends GatewayFixture {
  private static final String PATH = "/v1/outcomes/stream";

  private final HttpClient http =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  @Test
  void pushesTheTokensOutcomesAndResumesByLastEventId() throws Exception {
    submitGroup(ADMIN, "A0007", "stored");
    submitGroup(ADMIN, "A0008", "other");
    String lastEventId;
    try (Events events = new Events("", TRADER, "")) {
      assertThat(events.readIds(1)).containsExactly("stored");
      submitGroup(ADMIN, "A0008", "other-live");
      submitGroup(ADMIN, "A0007", "live");
      assertThat(events.readIds(1)).containsExactly("live");
      lastEventId = events.lastEventId;
    }

    submitGroup(ADMIN, "A0007", "missed");
    try (Events events = new Events("?cursor=latest", TRADER, lastEventId)) {
      assertThat(events.readIds(1)).containsExactly("missed");
    }
    assertThat(
            parseJson(sendGet("/v1/outcomes?cursor=" + lastEventId, TRADER).body())
                .findValuesAsText("id"))
        .containsExactly("missed");
  }

  @Test
  void latestCursorAndAccountFilterSelectTheOutcomes() throws Exception {
    submitGroup(ADMIN, "A0008", "earlier");
    try (Events events = new Events("?cursor=latest&account=A0008", ADMIN, "")) {
      assertThat(parseJson(events.readEvent().get("data")).get("groups")).isEmpty();
      submitGroup(ADMIN, "A0007", "other");
      submitGroup(ADMIN, "A0008", "later");
      assertThat(events.readIds(1)).containsExactly("later");
    }
  }

  @Test
  void deliversALargeBacklogOnce() throws Exception {
    List<String> ids = IntStream.range(0, 1_000).mapToObj(index -> "id-" + index).toList();
    String cursor;
    try (Events follower = new Events("?cursor=latest", TRADER, "")) {
      follower.readEvent();
      cursor = follower.lastEventId;
      ids.forEach(id -> submitGroup(ADMIN, "A0007", id));
      assertThat(follower.readIds(ids.size())).containsExactlyInAnyOrderElementsOf(ids);
    }
    try (Events events = new Events("", TRADER, cursor)) {
      assertThat(events.readIds(ids.size())).containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  @Test
  void answersAnInvalidRequestWithAStatus() throws IOException {
    assertProblem(sendGet(PATH + "?cursor=wrong", TRADER), 400, "wrong");
    assertProblem(sendGet(PATH + "?acount=A0007", TRADER), 400, "acount");
    assertProblem(sendGet(PATH + "?account=A0008", TRADER), 403, "A0008");
    assertProblem(sendGet(PATH, "unknown"), 401, "token");
  }

  @Test
  void revocationEndsTheStreamBeforeTheNextOutcome() throws Exception {
    try (Events events = new Events("", TRADER, "")) {
      events.readEvent();
      String adminHash = AccessPolicy.hashToken(ADMIN);
      policy =
          new AccessPolicy(Map.of(adminHash, policy.grantsByTokenHash().get(adminHash)), List.of());
      submitGroup(ADMIN, "A0007", "hidden");

      Map<String, String> event;
      do {
        event = events.readEvent();
        assertThat(event.get("data")).doesNotContain("hidden");
      } while (event.containsKey("id"));
      assertThat(event).containsEntry("event", "failure");
      assertThat(event.get("data")).contains("UNAUTHENTICATED");
      assertThat(events.readEvent()).isEmpty();
    }
  }

  @Test
  void idleStreamOutlastsTheIdleTimeout() throws Exception {
    gateway.close();
    startGateway(Duration.ofMillis(400));
    try (Events events = new Events("", TRADER, "")) {
      for (int count = 0; count < 3; count++) {
        assertThat(events.readEvent()).containsKey("id");
      }
    }
  }

  private static void assertProblem(HttpResponse<String> response, int status, String detailPart)
      throws IOException {
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(parseJson(response.body()).get("detail").asText()).contains(detailPart);
  }

  private final class Events implements AutoCloseable {
    private final BufferedReader in;
    String lastEventId;

    Events(String query, String token, String startEventId) throws Exception {
      HttpResponse<InputStream> response =
          http.send(
              HttpRequest.newBuilder(URI.create(httpUrls.get("C0") + PATH + query))
                  .header("Authorization", "Bearer " + token)
                  .header("Last-Event-ID", startEventId)
                  .build(),
              HttpResponse.BodyHandlers.ofInputStream());
      assertThat(response.headers().firstValue("content-type")).hasValue("text/event-stream");
      in = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8));
    }

    /** Returns no field at the end of the stream. */
    Map<String, String> readEvent() throws IOException {
      Map<String, String> fields = new HashMap<>();
      for (String line = in.readLine(); line != null && !line.isEmpty(); line = in.readLine()) {
        String[] nameAndValue = line.split(": ", 2);
        fields.put(nameAndValue[0], nameAndValue[1]);
      }
      lastEventId = fields.getOrDefault("id", lastEventId);
      return fields;
    }

    List<String> readIds(int minCount) throws IOException {
      List<String> ids = new ArrayList<>();
      while (ids.size() < minCount) {
        JsonNode batch = parseJson(readEvent().get("data"));
        assertThat(batch.get("cursor").asText()).isEqualTo(lastEventId);
        ids.addAll(batch.findValuesAsText("id"));
      }
      return ids;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
