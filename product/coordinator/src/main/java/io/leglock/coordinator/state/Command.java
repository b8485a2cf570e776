package io.leglock.coordinator.state;

import io.leglock.protocol.access.Role;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.credit.CreditEpoch;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.paxos.Ballot;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One change to a {@link ShardState}. A command that lost a race is applied as a no-op. */
public sealed interface Command extends Encodable {
  /** A command that is applied as an object. {@link EntryView} parses the others in place. */
  sealed interface Change extends Command {
    void applyTo(ShardState state, int term);

    /** Returns false if a stopped shard applies this command as a no-op. */
    default boolean appliesWhileStopped() {
      return false;
    }
  }

  /** The command may wrap the bytes of {@code in}, which must not change. */
  static Command decode(Decoder in) {
    int code = in.readInt();
    return switch (code) {
      case Begin.VERSION_1_CODE -> new Begin(Encoded.wrapNext(in), OpenGroup.UNKNOWN_SUBMITTER);
      case Begin.CODE -> new Begin(Encoded.wrapNext(in), Encoded.wrapNext(in));
      case DecideCommit.CODE -> new DecideCommit(in.readLong(), Encoded.wrapNext(in));

      case RecordOutcome.CODE ->
          new RecordOutcome(in.readLong(), in.readNullable(AbortReason::decode));
      case Settle.CODE -> new Settle(in.readLong());
      case ChargeCredit.CODE -> new ChargeCredit(in.readLong(), Encoded.wrapNext(in));
      default -> decodeChange(code, in);
    };
  }

  static Change decodeChange(int code, Decoder in) {
    return switch (code) {
      case DecideAbort.CODE -> new DecideAbort(in.readLong(), AbortReason.decode(in));
      case JoinBallot.CODE ->
          new JoinBallot(in.readLong(), Ballot.decode(in), in.readNullable(Verdict::decode));
      case SetHalted.VERSION_1_CODE -> new SetHalted(in.readOptionalIndex(), in.readBoolean(), 0);
      case SetHalted.ADMIN_CODE ->
          new SetHalted(in.readOptionalIndex(), in.readBoolean(), in.readLong());
      case SetHalted.CODE ->
          new SetHalted(
              in.readOptionalIndex(), in.readBoolean(), in.readLong(), in.readEnum(Role.values()));
      case SkipSequences.CODE -> new SkipSequences(in.readLong());
      case Recover.VERSION_2_CODE ->
          new Recover(in.readLong(), RecoveryChange.decodeWithoutHistory(in), in.readLong());
      case StartHistory.CODE -> new StartHistory(in.readLong());
      case Recover.CODE -> new Recover(in.readLong(), RecoveryChange.decode(in), in.readLong());
      case BeginRecovery.CODE -> new BeginRecovery(in.readLong());
      case CompleteGroups.CODE -> new CompleteGroups(in.readList(FinalGroup::decode));
      case SetStop.CODE -> new SetStop(in.readNullable(ShardStop::decode));
      case StartTerm.CODE -> new StartTerm(in.readList(ShardProgress::decode));
      case VerifyVenue.CODE -> new VerifyVenue(in.readInt());
      case SkipVenueVerification.CODE -> new SkipVenueVerification(in.readInt());
      case CoverVenue.CODE -> new CoverVenue(in.readInt());
      case ProposeVenueQuorum.CODE -> new ProposeVenueQuorum(VenueQuorum.decode(in));
      case SetVenueQuorum.CODE -> new SetVenueQuorum(VenueQuorum.decode(in));
      case AddWitness.CODE -> new AddWitness();
      case ChangeTradeDate.CODE -> new ChangeTradeDate(TradeDateChange.decode(in));
      case RecordHaltChange.CODE ->
          new RecordHaltChange(in.readOptionalIndex(), in.readBoolean(), in.readString());
      case RecordRefusal.CODE -> new RecordRefusal(LimitRefusal.decode(in));
      case RecordHaltCall.CODE -> new RecordHaltCall(Halt.decode(in));
      case SetConfigVersion.CODE -> new SetConfigVersion(LoggedConfig.decode(in));
      case TransferCredit.CODE ->
          new TransferCredit(
              in.readFixedLong(),
              in.readInt(),
              CreditEpoch.decode(in),
              in.readInt(),
              in.readLong(),
              in.readLong());
      case RestoreCredit.CODE ->
          new RestoreCredit(in.readLong(), in.readList(CreditCharge::decode));
      default -> throw new MalformedDataException("unknown shard command code " + code);
    };
  }

  /** Gives a group the next sequence number. The leader has checked that its ID is new. */
  record Begin(Encoded<Group> group, Encoded<Submitter> submitter) implements Command {
    static final int VERSION_1_CODE = 0;
    static final int CODE = 10;

    /** Writes what {@link #encode} would for the group and the submitter of {@code submit}. */
    public static void writeFields(Encoder out, SubmitView submit) {
      int groupStart = out.writeInt(CODE).startLengthPrefix();
      submit.getGroup().encode(out);
      int submitterStart = out.finishLengthPrefix(groupStart).startLengthPrefix();
      submit.encodeSubmitter(out);
      out.finishLengthPrefix(submitterStart);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(group).write(submitter);
    }
  }

  /** Every venue voted yes within the lease, so the shard accepts COMMIT at ballot 0. */
  record DecideCommit(long sequence, Encoded<Outcome> outcome) implements Command {
    static final int CODE = 1;

    /** Writes what precedes the outcome's length. */
    public static Encoder writeHeader(Encoder out, long sequence) {
      return out.writeInt(CODE).writeLong(sequence);
    }

    @Override
    public void encode(Encoder out) {
      writeHeader(out, sequence).write(outcome);
    }
  }

  /** Adds the {@code charges} of a group whose COMMIT follows. An abort refunds them. */
  record ChargeCredit(long sequence, Encoded<CreditCharge> charges) implements Command {
    static final int CODE = 63;

    /** Writes what precedes the length of the charges. */
    public static Encoder writeHeader(Encoder out, long sequence) {
      return out.writeInt(CODE).writeLong(sequence);
    }

    @Override
    public void encode(Encoder out) {
      writeHeader(out, sequence).write(charges);
    }
  }

  /**
   * Advances a credit counter to {@code epoch}, and raises its totals for the shard {@code peer}.
   */
  record TransferCredit(
      long counterId, int epochDay, CreditEpoch epoch, int peer, long given, long received)
      implements Change {
    private static final int CODE = 64;

    @Override
    public void applyTo(ShardState state, int term) {
      state.credit.updateTransfers(counterId, epochDay, epoch, peer, given, received);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeFixedLong(counterId).writeInt(epochDay).write(epoch);
      out.writeInt(peer).writeLong(given).writeLong(received);
    }
  }

  /** Adds the charges of the groups of the {@link Recover} that follows, if that applies. */
  record RestoreCredit(long expectedOutcomeCount, List<CreditCharge> charges) implements Change {
    private static final int CODE = 65;

    @Override
    public void applyTo(ShardState state, int term) {
      if (state.getStop() != null && state.getOutcomeCount() == expectedOutcomeCount) {
        charges.forEach(
            charge ->
                state.credit.addAmount(charge.counterId(), charge.epochDay(), charge.amount()));
      }
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(expectedOutcomeCount).writeList(charges);
    }
  }

  /** Aborts a group that has no decision. */
  record DecideAbort(long sequence, AbortReason reason) implements Change {
    private static final int CODE = 2;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getGroups().decideAbort(sequence, reason);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(sequence).write(reason);
    }
  }

  /** Adopts a venue's outcome, which is COMMIT if {@code abortReason} is null. */
  record RecordOutcome(long sequence, @Nullable AbortReason abortReason) implements Command {
    static final int CODE = 3;

    public static void writeFields(Encoder out, long sequence, @Nullable AbortReason abortReason) {
      out.writeInt(CODE).writeLong(sequence).writeNullable(abortReason);
    }

    @Override
    public void encode(Encoder out) {
      writeFields(out, sequence, abortReason);
    }
  }

  /** Closes a committed group that every venue has acknowledged. */
  record Settle(long sequence) implements Command {
    static final int CODE = 4;

    public static void writeFields(Encoder out, long sequence) {
      out.writeInt(CODE).writeLong(sequence);
    }

    @Override
    public void encode(Encoder out) {
      writeFields(out, sequence);
    }
  }

  /** Promises a venue's ballot, and also accepts {@code value} unless it is null. */
  record JoinBallot(long sequence, Ballot ballot, @Nullable Verdict value) implements Change {
    private static final int CODE = 5;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getGroups().joinBallot(sequence, ballot, value);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(sequence).write(ballot).writeNullable(value);
    }
  }

  /**
   * A leader's first command. {@code bounds} has each venue's {@linkplain VenueVerifications bound}
   * after a cold start, and is otherwise empty.
   */
  record StartTerm(List<ShardProgress> bounds) implements Change {
    private static final int CODE = 8;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getVerifications().startTerm(new TermStart(term, state.getNextSequence()), bounds);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeList(bounds);
    }
  }

  /** Starts a branch of the {@link ShardHistory}. */
  record StartHistory(long historyId) implements Change {
    private static final int CODE = 30;

    public static StartHistory createRandom(Random random) {
      return new StartHistory(random.nextLong(1, Long.MAX_VALUE));
    }

    @Override
    public void applyTo(ShardState state, int term) {
      state.getHistory().startBranch(historyId, state.getNextSequence());
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(historyId);
    }
  }

  /** Removes the bound of {@code venue}, whose logon reply was within it. */
  record VerifyVenue(int venue) implements Change {
    private static final int CODE = 9;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getVerifications().markVerified(venue);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeInt(venue);
    }
  }

  /** Records that venue 0, which was the only venue, may have abort intents at venue 1. */
  record AddWitness() implements Change {
    private static final int CODE = 25;

    @Override
    public void applyTo(ShardState state, int term) {
      state.hasAddedWitness = true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE);
    }
  }

  /** Lets new groups start although {@code venue} is unverified. Its bound stays. */
  record SkipVenueVerification(int venue) implements Change {
    private static final int CODE = 20;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getVerifications().endWait(venue, VenueVerification.State.SKIPPED);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeInt(venue);
    }
  }

  /** Ends the wait for {@code venue}, which a read quorum does not need. Its bound stays. */
  record CoverVenue(int venue) implements Change {
    private static final int CODE = 50;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getVerifications().endWait(venue, VenueVerification.State.COVERED);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeInt(venue);
    }
  }

  /** Makes a cold start need a read quorum of {@code quorum} too. */
  record ProposeVenueQuorum(VenueQuorum quorum) implements Change {
    private static final int CODE = 51;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getVenueMembership().proposeQuorum(quorum);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(quorum);
    }
  }

  /** Makes {@code quorum} the only one. */
  record SetVenueQuorum(VenueQuorum quorum) implements Change {
    private static final int CODE = 52;

    @Override
    public void applyTo(ShardState state, int term) {
      state
          .getVenueMembership()
          .setQuorum(quorum, state.getNextSequence(), state.getGroups().listOpenGroups());
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(quorum);
    }
  }

  /**
   * Leaves {@code count} sequence numbers unused, which a lost history may have used, or one as a
   * marker for the venues.
   */
  record SkipSequences(long count) implements Change {
    private static final int CODE = 13;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getGroups().skipSequences(count);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(count);
    }
  }

  /** Stops the shard, and invalidates every feed cursor with the random {@code feedOffset}. */
  record BeginRecovery(long feedOffset) implements Change {
    private static final int CODE = 16;

    @Override
    public void applyTo(ShardState state, int term) {
      state.beginRecovery(feedOffset);
      state.recoveryListener.accept(this);
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(feedOffset);
    }
  }

  /** Replaces rebuilt groups of a stopped shard by those that {@link FinalGroup#completes} them. */
  record CompleteGroups(List<FinalGroup> groups) implements Change {
    private static final int CODE = 17;

    @Override
    public void applyTo(ShardState state, int term) {
      if (state.getStop() != null) {
        groups.forEach(state.getGroups()::completeGroup);
      }
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeList(groups);
    }
  }

  /**
   * Applies {@code change} to a stopped shard.
   *
   * @param expectedOutcomeCount the outcomes among which the leader found none of the groups
   * @param gapLength the random count of sequence numbers to skip if the stop is lifted
   */
  record Recover(long expectedOutcomeCount, RecoveryChange change, long gapLength)
      implements Change {
    private static final int VERSION_2_CODE = 14;
    private static final int CODE = 31;

    @Override
    public void applyTo(ShardState state, int term) {
      if (state.getStop() == null || state.getOutcomeCount() != expectedOutcomeCount) {
        return;
      }
      state.getControls().liftControls(change.controls(), change.backupHistory());
      change.ledgerMarks().forEach(state.getHistory()::addRecoveredMark);
      change.controls().halts().forEach(halt -> state.getControls().restoreHalt(halt.account()));
      change.controls().tradeDates().forEach(state.getControls()::restoreTradeDate);
      change.groups().forEach(state.getGroups()::restoreOutcome);
      change.unsettledGroups().forEach(state.getGroups()::reopenCommittedGroup);
      if (!change.ledgerEnds().isEmpty()) {
        state
            .getGroups()
            .skipSequences(
                Math.max(0, Collections.max(change.ledgerEnds()) - state.getNextSequence())
                    + gapLength);
        state.getVerifications().resetBounds(change.ledgerEnds());
        state.getVenueMembership().clearQuorum();
        // No ledger shows whether a kill switch was turned on in the lost history.
        state.getControls().restoreHalt(ShardState.ALL_ACCOUNTS);
        state.stop = null;
      }
      state.recoveryListener.accept(this);
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeLong(expectedOutcomeCount).write(change).writeLong(gapLength);
    }
  }

  /** Stops the shard on every replica, or lifts that stop if {@code stop} is null. */
  record SetStop(@Nullable ShardStop stop) implements Change {
    private static final int CODE = 7;

    @Override
    public void applyTo(ShardState state, int term) {
      state.stop = stop;
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeNullable(stop);
    }
  }

  /** Sets the kill switch of {@code account}, or of {@link ShardState#ALL_ACCOUNTS}. */
  record SetHalted(int account, boolean halted, long haltId, Role owner) implements Change {
    private static final int VERSION_1_CODE = 6;
    private static final int ADMIN_CODE = 12;
    private static final int CODE = 70;

    public SetHalted(int account, boolean halted, long haltId) {
      this(account, halted, haltId, Role.ADMIN);
    }

    @Override
    public void applyTo(ShardState state, int term) {
      state.getControls().setHalted(account, halted, haltId, owner);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(owner == Role.ADMIN ? ADMIN_CODE : CODE);
      out.writeOptionalIndex(account).writeBoolean(halted).writeLong(haltId);
      if (owner != Role.ADMIN) {
        out.writeEnum(owner);
      }
    }
  }

  /** Closes, reopens or drops a trade date. */
  record ChangeTradeDate(TradeDateChange change) implements Change {
    private static final int CODE = 11;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getControls().changeTradeDate(change);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(change);
    }
  }

  /** Adds {@code refusal} to the {@link RefusalTable}. */
  record RecordRefusal(LimitRefusal refusal) implements Change {
    private static final int CODE = 71;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getControls().refusals.addRefusal(refusal);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(refusal);
    }
  }

  /** Adds {@code call} to the {@link HaltCalls}. */
  record RecordHaltCall(Halt call) implements Change {
    private static final int CODE = 18;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getControls().recordHaltCall(call);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(call);
    }
  }

  /** Adds a change of a kill switch to the history. */
  record RecordHaltChange(int account, boolean halted, String author) implements Change {
    private static final int CODE = 15;

    @Override
    public void applyTo(ShardState state, int term) {
      state.getControls().recordHaltChange(account, halted, author);
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).writeOptionalIndex(account).writeBoolean(halted).writeString(author);
    }
  }

  /** Raises the shard's config revision, so that it grants no lease on an earlier one. */
  record SetConfigVersion(LoggedConfig config) implements Change {
    private static final int CODE = 40;

    @Override
    public void applyTo(ShardState state, int term) {
      if (config.revision() > state.loggedConfig.revision()) {
        state.loggedConfig = config;
      }
    }

    @Override
    public boolean appliesWhileStopped() {
      return true;
    }

    @Override
    public void encode(Encoder out) {
      out.writeInt(CODE).write(config);
    }
  }
}
