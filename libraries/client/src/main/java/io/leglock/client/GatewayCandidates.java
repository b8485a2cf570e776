package io.leglock.client;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The gateways that a client may use, best first: gateway processes, those that nodes embed, and
 * seeds. Within each kind, the order is a rendezvous hash with the client's own salt. So clients
 * spread evenly, and a gateway that joins or leaves moves only its own share of them.
 */
final class GatewayCandidates {
  private static final int MAX_ENDPOINTS_OF_ONE_KIND = 16;

  private final List<Address> seeds;
  private final Network network;
  private final long salt;
  private List<Address> addresses;
  private int nextIndex;

  GatewayCandidates(List<Address> seeds, Network network, long salt) {
    this.network = network;
    this.salt = salt;
    this.seeds = seeds.stream().sorted(createHashOrder()).toList();
    addresses = this.seeds;
  }

  /** Returns whether the candidates have changed. */
  boolean applyTopology(Topology topology) {
    List<Address> previous = addresses;
    addresses =
        Stream.of(
                selectAddresses(topology.gateways()),
                selectAddresses(topology.coordinators()),
                seeds)
            .flatMap(List::stream)
            .distinct()
            .toList();
    return !addresses.equals(previous);
  }

  /** Counts the better candidates. All are better than a gateway that was drained or removed. */
  int getRank(Address address) {
    int index = addresses.indexOf(address);
    return index < 0 ? addresses.size() : index;
  }

  /** Counts {@code skipCount} cyclically among the candidates after {@code address}, if any. */
  @Nullable Address findWorse(Address address, int skipCount) {
    int firstIndex = getRank(address) + 1;
    return firstIndex < addresses.size()
        ? addresses.get(firstIndex + skipCount % (addresses.size() - firstIndex))
        : null;
  }

  int getCount() {
    return addresses.size();
  }

  /** Makes {@link #findNext} begin with the best candidate. */
  void rewind() {
    nextIndex = 0;
  }

  /** Returns the next candidate that matches {@code filter}, cyclically, or null if none does. */
  @Nullable Address findNext(Predicate<Address> filter) {
    for (int count = 0; count < addresses.size(); count++) {
      Address candidate = addresses.get(nextIndex % addresses.size());
      nextIndex = (nextIndex + 1) % addresses.size();
      if (filter.test(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  /** The last order is that of the seeds, so that the first seed is usually the best node too. */
  private List<Address> selectAddresses(List<Endpoint> endpoints) {
    return endpoints.stream()
        .sorted(Comparator.comparingInt(endpoint -> computeHash(endpoint.toString())))
        .limit(MAX_ENDPOINTS_OF_ONE_KIND)
        .map(network::getAddress)
        .sorted(createHashOrder())
        .toList();
  }

  private Comparator<Address> createHashOrder() {
    return Comparator.comparingInt(this::computeHash);
  }

  private int computeHash(Object key) {
    return Hashing.hash(salt + key.hashCode());
  }
}
