package io.leglock.protocol.market;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.NameFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the venues, and each {@link MarketTable} by its hash. It is small, so it is part of the
 * config and of the topology. A null hash means an empty table.
 *
 * @param initialVenueCount the venues with which the cluster was created
 * @param venues by venue index, or empty if the cluster has only numbered names
 */
public record Manifest(int initialVenueCount, @Nullable String accountsHash, List<Venue> venues)
    implements Encodable {
  /** The name under which a venue process trades, and its instruments. */
  public record Venue(String name, TradingStatus status, @Nullable String instrumentsHash)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      writeHash(out.writeString(name).writeEnum(status), instrumentsHash);
    }

    static Venue decode(Decoder in) {
      return new Venue(in.readString(), TradingStatus.decode(in), readHash(in));
    }
  }

  public Venue getVenue(int venue) {
    return venue >= 0 && venue < venues.size()
        ? venues.get(venue)
        : new Venue(NameFormat.VENUE.format(venue), TradingStatus.ACTIVE, null);
  }

  public List<String> listVenueNames() {
    return venues.stream().map(Venue::name).toList();
  }

  public List<String> listHashes() {
    return Stream.concat(
            Stream.ofNullable(accountsHash),
            venues.stream().flatMap(venue -> Stream.ofNullable(venue.instrumentsHash)))
        .distinct()
        .toList();
  }

  /** Returns the tables that {@code venue} may read: those that its ledger refers to. */
  public List<String> listVenueHashes(int venue) {
    return Stream.concat(
            Stream.ofNullable(accountsHash), Stream.ofNullable(getVenue(venue).instrumentsHash))
        .toList();
  }

  @Override
  public void encode(Encoder out) {
    writeHash(out.writeInt(initialVenueCount), accountsHash);
    out.writeList(venues);
  }

  public static Manifest decode(Decoder in) {
    return new Manifest(in.readInt(), readHash(in), in.readList(Venue::decode));
  }

  private static void writeHash(Encoder out, @Nullable String hash) {
    out.writeString(Objects.requireNonNullElse(hash, ""));
  }

  private static @Nullable String readHash(Decoder in) {
    String hash = in.readString();
    return hash.isEmpty() ? null : hash;
  }
}
