package io.leglock.protocol.cluster;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a cluster. Lists are indexed by node, venue and shard.
 *
 * @param version grows with each change of nodes or placement
 * @param laneCount the event loops of each coordinator node
 * @param gateways the gateway processes that are in service, in no fixed position
 */
public record Topology(
    long version,
    Catalog catalog,
    int laneCount,
    List<Endpoint> coordinators,
    List<Endpoint> venues,
    List<ShardPlacement> shards,
    List<Endpoint> gateways)
    implements Encodable {
  /** Creates the layout of a cluster with only the gateways that its nodes embed. */
  public Topology(
      long version,
      Catalog catalog,
      int laneCount,
      List<Endpoint> coordinators,
      List<Endpoint> venues,
      List<ShardPlacement> shards) {
    this(version, catalog, laneCount, coordinators, venues, shards, List.of());
  }

  public int getLane(int shard) {
    return shard % laneCount;
  }

  public Address getReplicaAddress(int shard, int node) {
    return Address.ofCoordinator(node, getLane(shard));
  }

  /** Returns where {@code address} listens, or null for a client or an unknown node. */
  public @Nullable Endpoint findEndpoint(Address address) {
    List<Endpoint> endpoints =
        switch (address.role()) {
          case COORDINATOR -> coordinators;
          case VENUE -> venues;
          case CLIENT -> List.of();
        };
    if (address.index() >= endpoints.size()) {
      return null;
    }
    Endpoint process = endpoints.get(address.index());
    return new Endpoint(process.host(), process.port() + address.lane());
  }

  @Override
  public void encode(Encoder out) {
    out.writeLong(version)
        .write(catalog)
        .writeInt(laneCount)
        .writeList(coordinators)
        .writeList(venues)
        .writeList(shards)
        .writeList(gateways);
  }

  public static Topology decode(Decoder in) {
    return new Topology(
        in.readLong(),
        Catalog.decode(in),
        in.readInt(),
        in.readList(Endpoint::decode),
        in.readList(Endpoint::decode),
        in.readList(ShardPlacement::decode),
        in.readList(Endpoint::decode));
  }
}
