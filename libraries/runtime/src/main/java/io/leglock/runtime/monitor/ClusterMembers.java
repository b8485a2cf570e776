package io.leglock.runtime.monitor;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The configured processes, and the node names of each shard. */
public record ClusterMembers(List<Member> processes, List<List<String>> placement) {
  /** A process. {@code statusToken} is the one that only this venue accepts. */
  public record Member(String name, URI httpUrl, @Nullable String statusToken) {}
}
