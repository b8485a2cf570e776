package io.leglock.protocol.feed;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An immutable series of {@link FeedEntry}, which only its final reader needs to decode. */
public final class FeedEntries implements Encodable {
  public static final FeedEntries EMPTY = new FeedEntries(new byte[0]);

  private final byte[] bytes;

  private FeedEntries(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Copies {@code entries}, which holds whole entries. */
  public static FeedEntries copyOf(Encoder entries) {
    return entries.getLength() == 0 ? EMPTY : new FeedEntries(entries.toByteArray());
  }

  /** Returns {@code groups} at the positions from 0 on. */
  public static FeedEntries ofGroups(List<FinalGroup> groups) {
    Encoder out = new Encoder();
    for (int position = 0; position < groups.size(); position++) {
      FeedEntry.writeGroup(out, position, groups.get(position));
    }
    return copyOf(out);
  }

  public int getByteCount() {
    return bytes.length;
  }

  /** Passes the same view to {@code visitor} for each entry. */
  public void forEachEntry(Consumer<FeedEntry> visitor) {
    FeedEntry entry = new FeedEntry();
    for (Decoder in = new Decoder(bytes); in.hasRemaining(); ) {
      visitor.accept(entry.wrapNext(in));
    }
  }

  public void forEachGroup(Consumer<FinalGroup> visitor) {
    forEachEntry(entry -> visitor.accept(entry.decodeGroup()));
  }

  public List<FinalGroup> decodeGroups() {
    List<FinalGroup> groups = new ArrayList<>();
    forEachGroup(groups::add);
    return groups;
  }

  @Override
  public void encode(Encoder out) {
    out.writeBytes(bytes);
  }

  public static FeedEntries decode(Decoder in) {
    return new FeedEntries(in.readBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FeedEntries entries && Arrays.equals(bytes, entries.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
