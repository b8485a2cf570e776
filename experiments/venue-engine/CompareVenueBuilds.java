import java.net.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;

/** Alternates rounds of EngineBenchmark between builds. Arguments: round count, class directories. */
public final class CompareVenueBuilds {
  private static final int WARM_UP_ROUND_COUNT = 30;

  @SuppressWarnings("unchecked")
  public static void main(String[] arguments) throws Exception {
    int roundCount = Integer.parseInt(arguments[0]);
    ExecutorService engineThread = Executors.newSingleThreadExecutor(task -> new Thread(task, "engine"));
    List<Callable<long[]>> builds = new ArrayList<>();
    for (int index = 1; index < arguments.length; index++) {
      ClassLoader loader = new URLClassLoader(new URL[] {Path.of(arguments[index]).toUri().toURL()});
      Class<?> benchmark = loader.loadClass("io.leglock.venue.book.EngineBenchmark");
      builds.add((Callable<long[]>) benchmark.getConstructor(ExecutorService.class).newInstance(engineThread));
    }
    long[][][] results = new long[builds.size()][roundCount][];
    for (int round = -WARM_UP_ROUND_COUNT; round < roundCount; round++) {
      for (int build = 0; build < builds.size(); build++) {
        results[build][Math.max(0, round)] = builds.get(build).call();
      }
    }
    for (int build = 0; build < builds.size(); build++) {
      long[][] rounds = results[build];
      double[] ratios = new double[roundCount];
      Arrays.setAll(ratios, round -> (double) rounds[round][0] / results[0][round][0]);
      Arrays.sort(ratios);
      long[] timesNs = Arrays.stream(rounds).mapToLong(round -> round[0]).sorted().toArray();
      System.out.printf("%-10s median %d ns, median ratio to the first build %.3f, %.0f bytes, %.2f%% committed%n",
          arguments[build + 1], timesNs[roundCount / 2], ratios[roundCount / 2],
          computeMean(rounds, 1), computeMean(rounds, 2) / 100);
    }
    engineThread.shutdown();
  }

  private static double computeMean(long[][] rounds, int column) {
    return Arrays.stream(rounds).mapToLong(round -> round[column]).average().orElseThrow();
  }
}
