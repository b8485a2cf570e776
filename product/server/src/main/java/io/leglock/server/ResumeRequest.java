package io.leglock.server;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * The body of {@code POST /v1/resume}, which ends a restarted node's wait for dead nodes.
 *
 * @param deadNodes names, such as C0
 * @param acceptsLostLog whether a replica with an empty or damaged log resumes too
 * @param confirmsExit whether the processes of {@code deadNodes} are known to have ended
 */
public record ResumeRequest(List<String> deadNodes, boolean acceptsLostLog, boolean confirmsExit) {
  public static final String PATH = "/v1/resume";

  /**
   * Names the replicas that were waiting, such as "shard 3".
   *
   * @param refusals why each of the others still waits
   */
  public record Reply(List<String> resumed, Map<String, String> refusals) {
    public byte[] toJson() {
      try {
        return new ObjectMapper().writeValueAsBytes(this);
      } catch (JsonProcessingException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public ResumeRequest {
    if (deadNodes == null || deadNodes.isEmpty()) {
      throw new IllegalArgumentException("deadNodes is empty: expected node names, such as C0");
    }
  }
}
