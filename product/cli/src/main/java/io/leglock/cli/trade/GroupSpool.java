package io.leglock.cli.trade;

import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.market.Markets;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Validated groups in a private temporary file. All are added before the first is read. */
final class GroupSpool implements AutoCloseable {
  private static final int MAX_GROUP_COUNT = 10_000_000;
  private static final int PROGRESS_GROUP_COUNT = 250_000;

  private final Markets markets;
  private final @Nullable LocalDate tradeDate;
  private final Duration defaultTimeout;
  private final FileChannel file;
  private final DataOutputStream out;
  private final Encoder encoder = new Encoder();
  private final Map<Integer, GroupId> firstIdByAccount = new HashMap<>();
  private final Set<Integer> epochDays = new HashSet<>();
  private final IdTable checksums = new IdTable();
  private @Nullable DataInputStream in;
  private int groupCount;

  GroupSpool(Markets markets, @Nullable LocalDate tradeDate, Duration defaultTimeout)
      throws IOException {
    this.markets = markets;
    this.tradeDate = tradeDate;
    this.defaultTimeout = defaultTimeout;
    file =
        FileChannel.open(
            Files.createTempFile("leglock-submit", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  void addGroup(GroupRequest request) {
    markets.validateGroup(request.group());
    if (request.atMicros() != null) {
      throw new InvalidGroupException(
          "atMicros " + request.atMicros() + " is valid only for `leglock run --trace`");
    }
    if (groupCount == MAX_GROUP_COUNT) {
      throw new InvalidGroupException("the input has more than " + MAX_GROUP_COUNT + " groups");
    }
    Group group = applyTradeDate(request.group());
    firstIdByAccount.putIfAbsent(group.id().account(), group.id());
    epochDays.add(group.id().epochDay());
    requireNoConflict(group);
    encoder
        .clear()
        .write(group)
        .writeLong(Objects.requireNonNullElse(request.timeout(), defaultTimeout).toMillis())
        .writeString(request.tag());
    try {
      out.writeShort(encoder.getLength());
      out.write(encoder.getBuffer(), 0, encoder.getLength());
    } catch (IOException e) {
      throw new UncheckedIOException(describeWriteError(e));
    }
    if (++groupCount % PROGRESS_GROUP_COUNT == 0) {
      System.err.println("Validated " + groupCount + " groups");
    }
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns one ID of each account. */
  List<GroupId> listAccountIds() {
    return List.copyOf(firstIdByAccount.values());
  }

  /** Returns the number of different trade dates, where no date counts as one. */
  int getTradeDateCount() {
    return epochDays.size();
  }

  /** Makes the first group the next to be read. */
  void resetPosition() {
    in = null;
  }

  /** Returns the next group, which always has a timeout. */
  GroupRequest readNextGroup() throws IOException {
    if (in == null) {
      try {
        out.flush();
      } catch (IOException e) {
        throw describeWriteError(e);
      }
      in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file.position(0))));
    }
    Decoder decoder = new Decoder(in.readNBytes(in.readUnsignedShort()));
    return new GroupRequest(
        Group.decode(decoder), Duration.ofMillis(decoder.readLong()), null, decoder.readString());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** Every temporary file is written before the first group is submitted. */
  static IOException describeWriteError(IOException cause) {
    return new IOException(
        "cannot write to java.io.tmpdir %s: %s; nothing was submitted"
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage()),
        cause);
  }

  /** Of two different groups with one ID, the one that arrives first would trade. */
  private void requireNoConflict(Group group) {
    encoder.clear().write(group);
    CRC32C checksum = new CRC32C();
    checksum.update(encoder.getBuffer(), 0, encoder.getLength());
    long earlierChecksum = checksums.putChecksum(group.id(), checksum.getValue());
    if (earlierChecksum != IdTable.ABSENT && earlierChecksum != checksum.getValue()) {
      throw new InvalidGroupException(
          "id \""
              + group.id().text()
              + "\" is also on an earlier line, with other legs or another maxNetCost");
    }
  }

  private Group applyTradeDate(Group group) {
    LocalDate ownDate = group.id().tradeDate();
    if (tradeDate != null && ownDate != null && !ownDate.equals(tradeDate)) {
      throw new InvalidGroupException(
          "tradeDate " + ownDate + " differs from --trade-date " + tradeDate);
    }
    return tradeDate == null ? group : group.withTradeDate(tradeDate);
  }
}
