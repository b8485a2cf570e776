import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Alternates the {@code LoadedShard} of several builds in one JVM, so that all meet the same noise.
 *
 * <p>Arguments: an empty directory, the round count, a comma-separated list of features, and for
 * each build a directory with the classes of {@code core/*} and of the coordinator and its tests.
 * The class path holds only the third-party libraries.
 */
public final class CompareLeaders {
  private static final String PACKAGE = "io.leglock.coordinator.";
  private static final int GROUPS_PER_MS = 150;
  private static final int ROUND_MS = 100;
  private static final int WARM_UP_ROUND_COUNT = 30;

  public static void main(String[] arguments) throws Exception {
    int roundCount = Integer.parseInt(arguments[1]);
    List<String> builds = List.of(arguments).subList(3, arguments.length);
    List<Object> shards = new ArrayList<>();
    for (String build : builds) {
      shards.add(openShard(build, Files.createTempDirectory(Path.of(arguments[0]), ""), arguments[2]));
    }
    double[][] timesNs = new double[builds.size()][roundCount];
    for (int round = -WARM_UP_ROUND_COUNT; round < roundCount; round++) {
      for (int build = 0; build < builds.size(); build++) {
        Object cost = invoke(shards.get(build), "runLoad", GROUPS_PER_MS, ROUND_MS);
        timesNs[build][Math.max(0, round)] = (double) invoke(cost, "leaderNs");
      }
    }
    for (int build = 0; build < builds.size(); build++) {
      double[] ratios = new double[roundCount];
      double[] buildTimesNs = timesNs[build];
      Arrays.setAll(ratios, round -> buildTimesNs[round] / timesNs[0][round]);
      Arrays.sort(ratios);
      System.out.printf(
          "%s: %.0f ns, %.3f of the first (quartiles %.3f to %.3f)%n",
          Path.of(builds.get(build)).getFileName(),
          Arrays.stream(buildTimesNs).sorted().toArray()[roundCount / 2],
          ratios[roundCount / 2],
          ratios[roundCount / 4],
          ratios[3 * roundCount / 4]);
    }
    System.exit(0);
  }

  private static Object openShard(String build, Path directory, String featureNames)
      throws Exception {
    ClassLoader loader = new URLClassLoader(new URL[] {Path.of(build).toUri().toURL()});
    Set<Object> features = new HashSet<>();
    for (Object feature : loader.loadClass(PACKAGE + "ShardWorkload$Feature").getEnumConstants()) {
      if (List.of(featureNames.split(",")).contains(feature.toString())) {
        features.add(feature);
      }
    }
    return construct(loader, "LoadedShard", directory, construct(loader, "ShardWorkload", features));
  }

  private static Object construct(ClassLoader loader, String name, Object... arguments)
      throws Exception {
    Constructor<?> constructor = loader.loadClass(PACKAGE + name).getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  private static Object invoke(Object target, String name, Object... arguments) throws Exception {
    Method method =
        Arrays.stream(target.getClass().getDeclaredMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(target, arguments);
  }
}
