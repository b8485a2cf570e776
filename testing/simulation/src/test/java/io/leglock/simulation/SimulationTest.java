package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.simulation.fault.FaultKind;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final String EXPECTED_EVENTS =
      """
      archive_page_repaired crash_during_write log_quarantined loss_all_group_files loss_all_logs
      loss_empty_coordinators loss_old_coordinators loss_repaired loss_same_record loss_stopped
      damage_groups_bit_flip damage_groups_deletion damage_groups_old_copy damage_groups_truncation
      damage_log_bit_flip damage_log_deletion damage_log_truncation damage_log_zeroed_range
      damage_run_bit_flip damage_run_deletion raft_log_lost script_scattered_damage
      archive_gap_page_received script_failure_during_copy
      archive_page_received ballot_chose_abort ballot_chose_commit ballot_preempted
      ballot_retransmitted ballot_without_lock commit_decision_inherited commit_decision_overruled
      commit_resent commit_without_fills confirm_after_restart confirm_fenced confirm_without_lock
      execution_restored forgotten_during_replay leadership_handover lock_released_by_forgotten
      lock_released_by_watermark lock_restored raft_checkpoint raft_membership_step raft_quorum_lost
      raft_replica_removed raft_snapshot_installed raft_vote_fenced replica_empty_disk
      replica_old_disk reserve_after_abort reserve_before_restart_boundary reserve_below_watermark
      reserve_over_capacity result_aborted result_committed result_not_found result_pending
      result_refused result_rejected result_unknown script_full_restart script_node_replacement
      script_stale_majority session_stale_term shard_accept shard_prepare
      termination_healed termination_peers_only termination_shard_only tombstone_written
      venue_empty_disk venue_message_relayed venue_old_disk
      intent_absent intent_recovered lock_released_by_witness
      trade_date_dropped archive_drop_received script_halts_during_pending_group
      group_awaited_second_venue loss_while_venues_are_down loss_with_lagging_voter venue_covered
      script_cold_start_with_dead_venue script_venue_closures ledger_gap_opened
      loss_with_deposed_leader raft_stop_record_held script_restart_with_dead_minority
      gateway_crash gateway_pause gateway_isolation gateway_message_fault gateway_connection_reset
      gateway_lease_loss gateway_drain gateway_token_replacement gateway_intake_limit""";

  @Test
  void fixedSeedsKeepEveryInvariantAndReachEveryRareBranch() {
    SeedRange.Summary summary = runSeeds(new SeedRange(0, 300), THREAD_COUNT);
    assertThat(summary.violationsBySeed())
        .as("replay with: ./leglock simulate --trace --seed SEED")
        .isEmpty();
    assertThat(summary.counts()).containsKeys(EXPECTED_EVENTS.split("\\s+"));
    assertThat(FaultKind.values())
        .extracting(FaultKind::getEventName)
        .isSubsetOf(summary.counts().keySet());
  }

  @Test
  void seedAloneDeterminesTheTrace() {
    SeedRange range = new SeedRange(0, 25);
    SeedRange.Summary expected = runSeeds(range, 1);
    assertThat(runSeeds(range, 2)).isEqualTo(expected);
    assertThat(Simulation.runSeed(0, null).traceHash())
        .isNotEqualTo(Simulation.runSeed(1, null).traceHash());
  }

  @Test
  void printingTheTraceDoesNotChangeTheRun() {
    ByteArrayOutputStream trace = new ByteArrayOutputStream();
    RunResult traced = Simulation.runSeed(0, new PrintStream(trace, true, StandardCharsets.UTF_8));
    assertThat(traced).isEqualTo(Simulation.runSeed(0, null));
    assertThat(trace.toString(StandardCharsets.UTF_8)).contains("*** start C0", "Reserve[");
  }

  private static SeedRange.Summary runSeeds(SeedRange range, int threadCount) {
    return range.runSeeds(threadCount, seed -> Simulation.runSeed(seed, null));
  }
}
