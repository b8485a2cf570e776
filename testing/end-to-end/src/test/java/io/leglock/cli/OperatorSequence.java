package io.leglock.cli;

import static io.leglock.cli.OperatorFaults.choose;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.cli.OperatorFaults.Copy;
import io.leglock.cli.OperatorFaults.Fault;
import io.leglock.cli.OperatorFaults.Kind;
import io.leglock.cli.OperatorModel.Control;
import io.leglock.cli.OperatorModel.ControlKind;
import io.leglock.cli.OperatorModel.Fidelity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A seeded sequence of an operator's actions and mistakes on a cluster of real processes. After
 * each step the cluster serves everything in the {@link OperatorModel}, or is stopped and names the
 * cause. The runbook's recovery must then bring back whatever its inputs hold.
 */
final class OperatorSequence {
  static final String LOG_FILE_NAME = "steps.log";

  private static final int STEP_COUNT = 12;
  private static final Pattern ACCEPT_OPTION = Pattern.compile("--accept-incomplete[ =]([\\w,]+)");

  private enum Step {
    TRADE(3),
    CHANGE_CONFIG(6),
    COPY(3),
    BACK_UP(2),
    REPLACE_NODE(1),
    DAMAGE_WITHIN_TOLERANCE(4),
    DAMAGE_ALL_NODES(3),
    DAMAGE_ANY_SUBSET(1),
    ROLL_BACK_EVERYTHING(1);

    final int weight;

    Step(int weight) {
      this.weight = weight;
    }
  }

  private final Path directory;
  private final Path foreignRoot;
  private final OperatorModel model = new OperatorModel();
  private final OperatorCluster cluster;
  private final OperatorTrading trading;
  private final OperatorChecks checks;
  private final OperatorFaults faults;
  private final List<Copy> copies = new ArrayList<>();
  private final List<Copy> backups = new ArrayList<>();

  /** Each step has its own generator, so that timing in one step changes no later draw. */
  private Random random = new Random(0);

  private int stepIndex;

  private OperatorSequence(Path directory, Path foreignRoot) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.foreignRoot = foreignRoot;
    cluster = new OperatorCluster(directory.resolve("cluster"), this::log);
    trading = new OperatorTrading(cluster, model, this::log);
    checks = new OperatorChecks(cluster, model);
    faults = new OperatorFaults(cluster, model, foreignRoot, this::log);
  }

  /**
   * Writes a stopped cluster with the names and IDs that the sequences use, a dropped trade date
   * and a backup in {@code backup}. Returns its cluster directory.
   */
  static Path createForeignCluster(Path directory) throws IOException {
    OperatorSequence sequence = new OperatorSequence(directory, directory);
    try (OperatorCluster cluster = sequence.cluster) {
      cluster.createCluster(sequence.trading.writeMarketsFile(sequence.random));
      for (int index = 0; index < 4; index++) {
        sequence.trading.submitGroups(sequence.random, 6);
      }
      String date = OperatorTrading.TRADE_DATES.get(0);
      Path export = directory.resolve("export");
      cluster.runCommand("trade-date close " + date);
      cluster.runCommand("trade-date export " + date + " --output " + export);
      cluster.runCommand("trade-date drop " + date + " --export " + export);
      cluster.runCommand("ledger drop " + date + " --output " + export);
      cluster.runCommand("backup " + cluster.root.resolve("backup"));
      return cluster.root;
    }
  }

  /** Logs the steps in {@code directory}. An error has the seed and that log. */
  static void runSeed(long seed, Path directory, Path foreignRoot) throws IOException {
    OperatorSequence sequence = new OperatorSequence(directory, foreignRoot);
    try {
      sequence.runSteps(new SplittableRandom(seed));
    } catch (AssertionError | IOException | InterruptedException | RuntimeException e) {
      throw new AssertionError(
          "seed %d failed after these steps:%n%s%s"
              .formatted(seed, Files.readString(directory.resolve(LOG_FILE_NAME)), e),
          e);
    } finally {
      sequence.cluster.close();
    }
  }

  private void runSteps(SplittableRandom seeds) throws IOException, InterruptedException {
    List<Step> weightedSteps = new ArrayList<>();
    for (Step step : Step.values()) {
      weightedSteps.addAll(Collections.nCopies(step.weight, step));
    }
    random = new Random(seeds.nextLong());
    cluster.createCluster(trading.writeMarketsFile(random));
    runStep(Step.TRADE);
    runStep(Step.COPY);
    while (stepIndex < STEP_COUNT) {
      random = new Random(seeds.nextLong());
      runStep(choose(random, weightedSteps));
    }
  }

  private void runStep(Step step) throws IOException, InterruptedException {
    log(
        "step %d: %s, at version %d, %s"
            .formatted(++stepIndex, step, model.version, Instant.now()));
    model.markDisksCurrent(cluster.listProcesses());
    switch (step) {
      case TRADE -> trading.submitGroups(random, 6);
      case CHANGE_CONFIG -> trading.changeConfig(random);
      case COPY -> cluster.copyDirectory(addCopy(copies, "copy-"));
      case BACK_UP -> cluster.runCommand("backup " + addCopy(backups, "backup-"));
      case REPLACE_NODE -> replaceNode();
      default -> {
        if (random.nextInt(4) == 0) {
          cluster.runCommand("backup " + addCopy(backups, "backup-"));
        }
        damageDisks(step);
        assertServing();
        trading.submitGroups(random, 2);
      }
    }
    assertServing();
  }

  private void assertServing() {
    model.markDisksCurrent(cluster.listProcesses());
    cluster.awaitService();
    checks.assertEverythingServed();
  }

  private Path addCopy(List<Copy> list, String prefix) {
    Path root = directory.resolve(prefix + stepIndex);
    list.add(new Copy(root, model.version, cluster.listNodes()));
    return root;
  }

  private void replaceNode() {
    String node = choose(random, cluster.listNodes());
    if (random.nextBoolean()) {
      cluster.stopProcesses(List.of(node), true);
    }
    cluster.runCommand("node replace " + node + " --timeout " + CliCluster.TIMEOUT.toSeconds());
    cluster.stopProcesses(List.of(node), true);
    faults.emptyDisk(node);
    model.version++;
  }

  private Fault drawFault() {
    Kind kind =
        random.nextInt(4) == 0 ? Kind.ROLL_BACK_DISK : choose(random, List.of(Kind.values()));
    return new Fault(kind, choose(random, copies), random.nextLong());
  }

  private Map<String, Fault> drawFaults(Step step, Fault commonFault) {
    Map<String, Fault> faultsByProcess = new TreeMap<>();
    switch (step) {
      case DAMAGE_WITHIN_TOLERANCE -> {
        int selection = random.nextInt(4);
        if (selection != 0) {
          faultsByProcess.put(choose(random, cluster.listNodes()), commonFault);
        }
        if (selection <= 1) {
          faultsByProcess.put(choose(random, OperatorCluster.VENUES), drawFault());
        }
      }
      case DAMAGE_ALL_NODES -> {
        cluster.listNodes().forEach(node -> faultsByProcess.put(node, commonFault));
        if (random.nextInt(4) == 0) {
          faultsByProcess.put(choose(random, OperatorCluster.VENUES), drawFault());
        }
      }
      case DAMAGE_ANY_SUBSET -> {
        for (String name : cluster.listProcesses()) {
          if (random.nextInt(3) != 0) {
            faultsByProcess.put(name, random.nextBoolean() ? commonFault : drawFault());
          }
        }
      }
      default -> {
        Fault rollback = new Fault(Kind.ROLL_BACK_DISK, commonFault.copy(), 0);
        cluster.listProcesses().forEach(name -> faultsByProcess.put(name, rollback));
      }
    }
    return faultsByProcess;
  }

  private void damageDisks(Step step) throws IOException, InterruptedException {
    Fault commonFault = drawFault();
    Map<String, Fault> faultsByProcess = drawFaults(step, commonFault);
    List<String> names = List.copyOf(faultsByProcess.keySet());
    // An older cluster.yaml with other nodes would leave the operator unable to start the new ones.
    boolean rollsBackHost =
        random.nextBoolean()
            && names.containsAll(cluster.listNodes())
            && commonFault.copy().nodes().equals(cluster.listNodes());
    boolean isRunning =
        random.nextInt(3) == 0
            && faultsByProcess.values().stream().noneMatch(fault -> fault.kind().isWholeDisk());
    List<String> restartedNames = random.nextInt(3) == 0 ? cluster.listProcesses() : names;
    boolean isForced = random.nextBoolean();

    if (!isRunning) {
      cluster.stopProcesses(restartedNames, isForced);
    }
    for (String name : names) {
      faults.applyFault(name, faultsByProcess.get(name));
    }
    if (isRunning) {
      checks.assertNoWrongAnswer();
      cluster.stopProcesses(restartedNames, isForced);
    }
    if (rollsBackHost) {
      faults.rollBackHost(commonFault.copy());
    }
    cluster.startProcesses(restartedNames);
    checks.assertNoWrongAnswer();
    String stopCause = cluster.awaitServiceOrStop(faults.repairs);
    faults.repairs.clear();
    log("  " + (stopCause == null ? "serving" : "stopped: " + stopCause));

    if (names.stream().filter(OperatorModel::isNode).count() <= 1
        && names.stream().filter(OperatorModel::isVenue).count() <= 1) {
      assertThat(stopCause).as("stop after damage within the tolerance").isNull();
    } else if (stopCause != null || !model.hasEvidenceOfEverything()) {
      // Without evidence the cluster cannot notice the loss, but its operator knows of it.
      checks.assertNoWrongAnswer();
      recoverCluster(
          stopCause != null
              && (stopCause.contains("DATA_LOST")
                  || stopCause.contains("on empty data directories")));
    }
  }

  /** Follows the runbook, after at most one attempt that is interrupted or has a wrong input. */
  private void recoverCluster(boolean emptiesNodes) throws IOException, InterruptedException {
    cluster.stopProcesses(OperatorCluster.VENUES, false);
    if (emptiesNodes) {
      cluster.stopProcesses(cluster.listNodes(), false);
      cluster.listNodes().forEach(faults::emptyDisk);
      cluster.startProcesses(cluster.listNodes());
    }
    Copy backup = backups.isEmpty() ? null : backups.get(backups.size() - 1);
    int backupVersion = backup == null ? 0 : backup.version();
    int firstLostVersion = model.degradeGroups(backupVersion);
    List<Control> lostControls = model.removeLostControls(backupVersion);
    String command = "recover" + (backup == null ? "" : " --backup " + backup.root());

    attemptWrongRecovery(command, backup);
    CliProcess.Result result = cluster.tryCommand(command);
    Matcher option = ACCEPT_OPTION.matcher(result.stderr());
    if (result.exitCode() != 0 && option.find()) {
      List<String> incompleteInputs = new ArrayList<>(faults.damagedLedgers);
      if (!lostControls.isEmpty()) {
        incompleteInputs.add("config");
      }
      assertThat(option.group(1).split(",")).as(result.stderr()).isSubsetOf(incompleteInputs);
      result = cluster.tryCommand(command + " " + option.group());
    }
    assertThat(result.exitCode()).as(result.stderr()).isZero();
    checks.allowCursorRejection();
    cluster.startProcesses(OperatorCluster.VENUES);
    cluster.awaitService();
    trading.assertTradingHalted();
    if (model.groupsByKey.values().stream()
        .allMatch(
            group -> !group.isCommitted() || group.fidelity.compareTo(Fidelity.ALL_LEGS) <= 0)) {
      cluster.runCommand("reconcile");
    }
    String history = cluster.runCommand("cluster history");
    for (Control control : model.controls) {
      if (control.kind() == ControlKind.TOKEN) {
        assertThat(history).contains("tokens.t" + control.version() + ":");
      }
    }
    trading.repeatChanges(lostControls, random);
    cluster.runCommand("kill-switch off");

    // The accepted loss starts another history. Whatever holds the lost one is discarded with it.
    int firstDiscardedVersion =
        lostControls.stream().mapToInt(Control::version).reduce(firstLostVersion, Math::min);
    copies.removeIf(copy -> copy.version() >= firstDiscardedVersion);
    if (copies.isEmpty()) {
      assertServing();
      cluster.copyDirectory(addCopy(copies, "copy-"));
    }
  }

  private void attemptWrongRecovery(String command, Copy backup)
      throws IOException, InterruptedException {
    switch (random.nextInt(8)) {
      case 0 -> assertRefused(command + " --ledgers " + foreignRoot.resolve("data"));
      case 1 -> assertRefused("recover --backup " + foreignRoot.resolve("backup"));
      case 2 -> {
        Path ledgers = directory.resolve("ledgers-" + stepIndex);
        Files.createDirectories(ledgers);
        String staleVenue = choose(random, OperatorCluster.VENUES);
        Path staleRoot = choose(random, copies).root();
        log("  copy the ledgers, with %s from %s".formatted(staleVenue, staleRoot.getFileName()));
        for (String venue : OperatorCluster.VENUES) {
          Path root = venue.equals(staleVenue) ? staleRoot : cluster.root;
          OperatorFaults.replacePath(root.resolve("data").resolve(venue), ledgers.resolve(venue));
        }
        cluster.tryCommand(command + " --ledgers " + ledgers);
      }
      case 3 -> {
        if (backup != null) {
          Path damagedBackup = directory.resolve("damaged-backup-" + stepIndex);
          OperatorFaults.replacePath(backup.root(), damagedBackup);
          faults.flipBit(random, OperatorFaults.choosePath(random, damagedBackup, true));
          cluster.tryCommand("recover --backup " + damagedBackup);
        }
      }
      case 4, 5 -> {
        int delayMs = 500 + random.nextInt(4000);
        log("  leglock " + command + ", killed after " + delayMs + " ms");
        Process process =
            CliProcess.createBuilder(List.of((command + " --dir " + cluster.root).split(" ")))
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("killed-" + stepIndex + ".log").toFile())
                .start();
        process.waitFor(delayMs, TimeUnit.MILLISECONDS);
        process.destroyForcibly().waitFor();
      }
      default -> {}
    }
  }

  private void assertRefused(String command) {
    CliProcess.Result result = cluster.tryCommand(command);
    assertThat(result.exitCode()).as(command).isEqualTo(2);
    assertThat(result.stderr()).as(command).contains(foreignRoot.toString());
  }

  private void log(String line) {
    try {
      Files.writeString(directory.resolve(LOG_FILE_NAME), line + "\n", CREATE, APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
