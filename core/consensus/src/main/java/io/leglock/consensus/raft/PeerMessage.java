package io.leglock.consensus.raft;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of a shard. */
sealed interface PeerMessage extends Encodable {
  /** The wire tags. A changed format takes a new tag at the end, or a new wire version. */
  enum Type {
    APPEND,
    APPEND_REPLY,
    HEARTBEAT,
    HEARTBEAT_REPLY,
    VOTE_REQUEST,
    VOTE_REPLY,
    TIMEOUT_NOW,
    SNAPSHOT_TRANSFER,
    PROBE,
    PROBE_REPLY,
    STOP_NOTICE,
    STOP_REPLY
  }

  /** Raft's AppendEntries. The reply echoes {@code sequence}. */
  record Append(
      int term, LogPosition previous, List<Entry> entries, long commitIndex, long sequence)
      implements PeerMessage {
    long getLastIndex() {
      return previous.index() + entries.size();
    }

    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.APPEND).writeInt(term).write(previous).writeList(entries);
      out.writeLong(commitIndex).writeLong(sequence);
    }
  }

  /** Carries the last matching {@code index}, or on failure the one to continue after. */
  record AppendReply(int term, boolean isSuccess, long index, long sequence)
      implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.APPEND_REPLY).writeInt(term).writeBoolean(isSuccess);
      out.writeLong(index).writeLong(sequence);
    }
  }

  /** Proves that the leader is alive. The reply echoes {@code sequence}. */
  record Heartbeat(int term, LogPosition committed, long sequence) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.HEARTBEAT).writeInt(term).write(committed).writeLong(sequence);
    }
  }

  /**
   * Promises nothing, so it does not wait for the disk.
   *
   * @param isBusy whether the sender is still syncing entries or preparing a snapshot
   */
  record HeartbeatReply(int term, long sequence, boolean isBusy) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.HEARTBEAT_REPLY).writeInt(term).writeLong(sequence).writeBoolean(isBusy);
    }
  }

  record VoteRequest(int term, LogPosition last, boolean isPreVote) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.VOTE_REQUEST).writeInt(term).write(last).writeBoolean(isPreVote);
    }
  }

  /** Grants the request for {@code term}. A refusal has no reply. */
  record VoteReply(int term, boolean isPreVote, boolean isPastColdStart) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.VOTE_REPLY).writeInt(term).writeBoolean(isPreVote);
      out.writeBoolean(isPastColdStart);
    }
  }

  /** Tells the target of a leadership transfer to start an election without a pre-vote. */
  record TimeoutNow(int term, LogPosition last) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.TIMEOUT_NOW).writeInt(term).write(last);
    }
  }

  record SnapshotTransfer(int term, SnapshotImage image) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.SNAPSHOT_TRANSFER).writeInt(term).write(image);
    }
  }

  /**
   * Asks for a {@link LogSummary}.
   *
   * @param nonce unique to one start of the sender
   * @param progress the state machine's, which fills the rest of the payload and may be empty
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Probe(long nonce, byte[] progress) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.PROBE).writeFixedLong(nonce).writeRaw(progress, 0, progress.length);
    }
  }

  /**
   * Answers a {@link Probe}.
   *
   * @param hasReachedMinLogPosition whether the sender's log is known to lack nothing because of an
   *     old disk
   * @param leaderCommit the commit position if the sender leads, and otherwise null
   * @param storedCommit the commit position of a sender that is still opening, else the origin
   * @param stopRecord the one that the sender holds for this start of the receiver, if any
   * @param progress as in a {@link Probe}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record ProbeReply(
      long nonce,
      LogSummary summary,
      boolean hasReachedMinLogPosition,
      boolean isLogLost,
      boolean isPastColdStart,
      @Nullable LogPosition leaderCommit,
      LogPosition storedCommit,
      @Nullable StopRecord stopRecord,
      byte[] progress)
      implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.PROBE_REPLY).writeFixedLong(nonce).write(summary);
      out.writeBoolean(hasReachedMinLogPosition)
          .writeBoolean(isLogLost)
          .writeBoolean(isPastColdStart)
          .writeNullable(leaderCommit)
          .write(storedCommit)
          .writeNullable(stopRecord)
          .writeRaw(progress, 0, progress.length);
    }
  }

  /**
   * Asks the receiver to hold {@code record}, or without one, whether it can.
   *
   * @param holderToken the receiver's restart token, from its last {@link StopReply}
   */
  record StopNotice(long nonce, long holderToken, @Nullable StopRecord record)
      implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.STOP_NOTICE).writeFixedLong(nonce).writeFixedLong(holderToken);
      out.writeNullable(record);
    }
  }

  /** {@code canHold} is false if the sender is catching up, or has stopped too. */
  record StopReply(long nonce, boolean canHold, boolean isHeld) implements PeerMessage {
    @Override
    public void encode(Encoder out) {
      out.writeEnum(Type.STOP_REPLY).writeFixedLong(nonce);
      out.writeBoolean(canHold).writeBoolean(isHeld);
    }
  }

  static PeerMessage decode(Decoder in) {
    return switch (in.readEnum(Type.values())) {
      case APPEND ->
          new Append(
              in.readInt(),
              LogPosition.decode(in),
              in.readList(Entry::decode),
              in.readLong(),
              in.readLong());
      case APPEND_REPLY ->
          new AppendReply(in.readInt(), in.readBoolean(), in.readLong(), in.readLong());
      case HEARTBEAT -> new Heartbeat(in.readInt(), LogPosition.decode(in), in.readLong());
      case HEARTBEAT_REPLY -> new HeartbeatReply(in.readInt(), in.readLong(), in.readBoolean());
      case VOTE_REQUEST -> new VoteRequest(in.readInt(), LogPosition.decode(in), in.readBoolean());
      case VOTE_REPLY -> new VoteReply(in.readInt(), in.readBoolean(), in.readBoolean());
      case TIMEOUT_NOW -> new TimeoutNow(in.readInt(), LogPosition.decode(in));
      case SNAPSHOT_TRANSFER -> new SnapshotTransfer(in.readInt(), SnapshotImage.decode(in));

      case PROBE -> new Probe(in.readFixedLong(), in.readRemainingBytes());
      case PROBE_REPLY ->
          new ProbeReply(
              in.readFixedLong(),
              LogSummary.decode(in),
              in.readBoolean(),
              in.readBoolean(),
              in.readBoolean(),
              in.readNullable(LogPosition::decode),
              LogPosition.decode(in),
              in.readNullable(StopRecord::decode),
              in.readRemainingBytes());
      case STOP_NOTICE ->
          new StopNotice(
              in.readFixedLong(), in.readFixedLong(), in.readNullable(StopRecord::decode));
      case STOP_REPLY -> new StopReply(in.readFixedLong(), in.readBoolean(), in.readBoolean());
    };
  }
}
