package io.leglock.operations;

import io.leglock.runtime.config.ProcessConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The JVM options of every Leglock process. The environment variables {@code
 * LEGLOCK_COORDINATOR_OPTIONS}, {@code LEGLOCK_VENUE_OPTIONS}, {@code LEGLOCK_GATEWAY_OPTIONS} and,
 * for other commands, {@code LEGLOCK_OPTIONS} append to them.
 */
public final class JvmOptions {
  /** The JVM logs to stdout by default, which would corrupt a command's data. */
  private static final String NO_STDOUT_LOG = "-Xlog:all=off:stdout";

  private static final List<String> COMMON =
      List.of(
          NO_STDOUT_LOG,
          "-Xlog:all=warning:stderr",
          "-XX:+DisplayVMOutputToStderr",
          "-XX:+ExitOnOutOfMemoryError",
          // The JVM writes a memory-mapped file at safepoints, where a busy disk stalls it.
          "-XX:+PerfDisableSharedMem",
          "--enable-native-access=ALL-UNNAMED",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.jfr.enabled=false");

  /** A {@link ClassArchive} is valid only with the layout that it was created with. */
  static final List<String> OBJECT_LAYOUT =
      Runtime.version().feature() >= 25 ? List.of("-XX:+UseCompactObjectHeaders") : List.of();

  private static final String SERVER_LOGGING = "-Dorg.slf4j.simpleLogger.log.io.leglock=info";

  /** On a virtual machine, a collection that touches fresh pages pauses for over 100 ms. */
  private static final String PRE_TOUCH = "-XX:+AlwaysPreTouch";

  /**
   * C2 compiles every branch, and assumes no type from a profile. Otherwise a node's failure sends
   * the hot code of all its peers back to the interpreter; see journal/jvm-options.md. With no trap
   * limit, every implicit exception would count as frequent and lose its stack trace.
   */
  private static final List<String> NO_SPECULATION =
      List.of(
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          "-XX:-UseTypeSpeculation",
          "-XX:TypeProfileLevel=0",
          "-XX:-OmitStackTraceInFastThrow");

  /** About three times the defaults, so C2 skips most start-up code; see journal/start-up.md. */
  private static final List<String> SERVER_C2_THRESHOLDS =
      List.of(
          "-XX:Tier4InvocationThreshold=15000",
          "-XX:Tier4MinInvocationThreshold=2000",
          "-XX:Tier4CompileThreshold=40000",
          "-XX:Tier4BackEdgeThreshold=120000");

  private static final Set<String> SERVER_COMMANDS = Set.of("coordinator", "gateway", "venue");

  private static final Set<String> LATENCY_SENSITIVE_COMMANDS =
      Set.of("coordinator", "gateway", "venue", "run", "load", "benchmark");

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final String GC_THREADS = "-XX:ParallelGCThreads=" + Math.min(4, CORE_COUNT);

  private static final String ONE_C2_THREAD = "-XX:CICompilerCount=2";

  /** A restarted node or gateway must take few cores from its neighbors. */
  private static final String COMPILER_THREADS =
      CORE_COUNT >= 8 ? "-XX:CICompilerCount=4" : ONE_C2_THREAD;

  /**
   * The metaspace size avoids a full collection when late classes load. With the default tenuring
   * threshold, each of the first seven collections would copy all start-up data.
   */
  private static final List<String> PARALLEL_GC =
      List.of(
          "-XX:+UseParallelGC",
          GC_THREADS,
          "-XX:MetaspaceSize=128m",
          "-XX:MaxTenuringThreshold=1",
          PRE_TOUCH);

  /** For a venue whose operator sets {@code highLoad}. Its pauses must be rare and short. */
  private static final List<String> BUSY_VENUE =
      joinLists(
          PARALLEL_GC,
          "-Xms1g",
          "-Xmx2g",
          "-Xmn768m",
          "-XX:SurvivorRatio=22",
          // Otherwise the survivor spaces shrink, and each backlog overflows into the old
          // generation.
          "-XX:-UseAdaptiveSizePolicy",
          SERVER_LOGGING);

  /** One C2 thread, with a third of the default work; see journal/jvm-options.md. */
  private static final List<String> CHEAP_COMPILATION =
      List.of(
          ONE_C2_THREAD,
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=600",
          "-XX:MaxInlineLevel=6");

  /** Lowers the compile thresholds of the data path, but not of the config parser or the JDK. */
  private static final List<String> EARLY_COMPILATION =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=CompileThresholdScaling,io.leglock.*::*,0.07",
          "-XX:CompileCommand=CompileThresholdScaling,io.netty.*::*,0.07",
          "-XX:CompileCommand=CompileThresholdScaling,org.agrona.*::*,0.07");

  /** Dozens share a machine, so each keeps few JVM threads. */
  private static final List<String> QUIET_VENUE =
      joinLists(
          CHEAP_COMPILATION,
          "-XX:+UseSerialGC",
          "-Xms128m",
          "-Xmx2g",
          "-Xmn64m",
          "-XX:MaxTenuringThreshold=1",
          PRE_TOUCH,
          SERVER_LOGGING);

  /** The default inlining saves a fifth of a leader's time; see journal/leader-cpu.md. */
  private static final List<String> COORDINATOR =
      List.of(
          COMPILER_THREADS,
          "-XX:+UseG1GC",
          "-Xms1g",
          "-Xmx3g",
          // G1 would grow the heap under overload, and pre-touch the new regions inside a pause.
          "-XX:GCTimeRatio=1",
          PRE_TOUCH,
          "-Xmn512m",
          "-XX:MaxTenuringThreshold=2",
          GC_THREADS,
          SERVER_LOGGING);

  /**
   * Every request waits for a gateway's pauses. ZGC starts too slowly: journal/interfaces.md. The
   * old generation has room for the feed buffer of 256 MiB, since each time that it grows costs a
   * full collection; see journal/gateway-membership.md.
   */
  private static final List<String> GATEWAY =
      joinLists(
          PARALLEL_GC,
          "-Xms1g",
          "-Xmx3g",
          "-Xmn384m",
          COMPILER_THREADS,
          "-XX:-UseAdaptiveSizePolicy",
          SERVER_LOGGING);

  /** The load generator and the checker allocate quickly on several threads. */
  private static final List<String> BULK_COMMAND = joinLists(PARALLEL_GC, "-Xmn1g", "-Xms1500m");

  /** An export allocates on several threads, but must leave the memory to the host's venues. */
  private static final List<String> LEDGER_COMMAND =
      List.of("-XX:+UseParallelGC", GC_THREADS, "-Xmn256m", "-Xms320m");

  /**
   * These mostly wait, often beside loaded servers, from which the C2 compiler would take cores.
   */
  private static final List<String> OPERATOR_COMMAND =
      List.of("-XX:+UseSerialGC", "-Xmn64m", "-XX:TieredStopAtLevel=1");

  /** Each collection stops all threads that format outcomes. A short read touches little of it. */
  private static final List<String> FEED_COMMAND = List.of("-XX:+UseSerialGC", "-Xmn384m");

  private static final List<String> OTHER_COMMAND = List.of("-XX:+UseSerialGC", "-Xmn64m");

  private JvmOptions() {}

  /** Returns the options for a {@code leglock} command, such as {@code venue} or {@code run}. */
  public static List<String> listOptions(String command) {
    return listOptions(command, QUIET_VENUE);
  }

  private static List<String> listOptions(String command, List<String> venueOptions) {
    List<String> options = listCommandOptions(command, venueOptions);
    if (LATENCY_SENSITIVE_COMMANDS.contains(command)) {
      options.addAll(0, NO_SPECULATION);
    }
    if (SERVER_COMMANDS.contains(command)) {
      // On one core, profiling and C2 double the time of a restart; see
      // journal/one-core-restart.md.
      options.addAll(
          0, CORE_COUNT == 1 ? List.of("-XX:TieredStopAtLevel=1") : SERVER_C2_THRESHOLDS);
    }
    return options;
  }

  private static List<String> listCommandOptions(String command, List<String> venueOptions) {
    return switch (command) {
      case "gateway" -> mergeOptions(GATEWAY, "LEGLOCK_GATEWAY_OPTIONS");
      case "coordinator" -> mergeOptions(COORDINATOR, "LEGLOCK_COORDINATOR_OPTIONS");
      case "venue" -> mergeOptions(venueOptions, "LEGLOCK_VENUE_OPTIONS");
      case "run", "load", "benchmark", "check", "simulate", "recover", "reconcile" ->
          mergeOptions(BULK_COMMAND, "LEGLOCK_OPTIONS");
      case "ledger" -> mergeOptions(LEDGER_COMMAND, "LEGLOCK_OPTIONS");
      case "demo", "cluster", "node", "token", "limit", "kill-switch" ->
          mergeOptions(OPERATOR_COMMAND, "LEGLOCK_OPTIONS");
      case "feed", "trade-date" -> mergeOptions(FEED_COMMAND, "LEGLOCK_OPTIONS");
      default -> mergeOptions(OTHER_COMMAND, "LEGLOCK_OPTIONS");
    };
  }

  static List<String> listProcessOptions(ProcessConfig process) {
    boolean isBusyVenue =
        allowsBusyVenue() && process.isVenue() && process.getVenueConfig().highLoad();
    return listOptions(process.getRole(), isBusyVenue ? BUSY_VENUE : QUIET_VENUE);
  }

  /** If not, a venue's options need no config, whose parsing takes a slow core over a second. */
  static boolean allowsBusyVenue() {
    return CORE_COUNT > 1;
  }

  /**
   * Returns the options for a process that {@link LocalCluster} starts beside the others. If they
   * already serve, it compiles on one C2 thread, and so takes a third of the cores for three times
   * as long; see journal/lane-count.md.
   */
  static List<String> listLocalClusterOptions(
      ProcessConfig process, int coreCount, boolean isClusterRunning) {
    List<String> options = listProcessOptions(process);
    if (ProcessConfig.isLoopback(process.host())) {
      if (isClusterRunning
          && process.isCoordinator()
          && !JvmOverrides.readOptions("LEGLOCK_COORDINATOR_OPTIONS").contains(COMPILER_THREADS)
          && options.remove(COMPILER_THREADS)) {
        options.add(0, ONE_C2_THREAD);
      }
      options.addAll(0, listSharedCoreOptions(process, coreCount));
    }
    return options;
  }

  /**
   * With a whole cluster on few cores, the compilers and the code that waits for them delay groups
   * past their TTL; see journal/start-up.md.
   */
  private static List<String> listSharedCoreOptions(ProcessConfig process, int coreCount) {
    if (coreCount <= 2) {
      return List.of("-XX:TieredStopAtLevel=1");
    }
    if (coreCount <= 4) {
      return process.isVenue() ? EARLY_COMPILATION : CHEAP_COMPILATION;
    }
    return List.of();
  }

  private static List<String> mergeOptions(List<String> defaults, String variable) {
    List<String> options = new ArrayList<>(COMMON);
    options.addAll(defaults);
    if (CORE_COUNT == 1) {
      // One core takes up to 3 s per GiB, which a restart cannot afford; see journal/start-up.md.
      options.remove(PRE_TOUCH);
    }
    if (System.getProperty("os.name").equals("Linux")) {
      options.add("-XX:+UseTransparentHugePages");
    }
    options.addAll(OBJECT_LAYOUT);
    if (Runtime.version().feature() >= 23) {
      options.add("--sun-misc-unsafe-memory-access=allow");
    }
    // The launcher script deletes no build that is named in a command line.
    String home = System.getProperty("leglock.home");
    if (home != null) {
      options.add("-Dleglock.home=".concat(home));
      options.addAll(ClassArchive.listOptions(Path.of(home)));
    }
    JvmOverrides.fitHeapToContainer(options);
    // The JVM reads these variables itself, but the command line would override them.
    JvmOverrides.removeConflicts(options, JvmOverrides.readOptions("JAVA_TOOL_OPTIONS"));
    JvmOverrides.removeConflicts(options, JvmOverrides.readOptions("JDK_JAVA_OPTIONS"));
    List<String> overrides = JvmOverrides.readOptions(variable);
    if (!overrides.isEmpty()) {
      JvmOverrides.applyOverrides(options, overrides);
      options.add(NO_STDOUT_LOG);
    }
    return options;
  }

  private static List<String> joinLists(List<String> first, String... others) {
    List<String> options = new ArrayList<>(first);
    options.addAll(List.of(others));
    return options;
  }
}
