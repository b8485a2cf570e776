import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.*;
import java.util.*;
import java.util.function.DoubleSupplier;

/**
 * Alternates a benchmark between builds in one JVM, which cancels the host's drift.
 *
 * <p>Arguments: the benchmark's class, the seconds to run, and one directory for each build, which
 * holds its JAR files and the compiled benchmark. Only the second half of the rounds counts.
 */
public final class CompareBuilds {
  public static void main(String[] arguments) throws Exception {
    List<Class<?>> benchmarks = new ArrayList<>();
    for (int index = 2; index < arguments.length; index++) {
      benchmarks.add(createLoader(Path.of(arguments[index])).loadClass(arguments[0]));
    }
    List<double[]> rounds = new ArrayList<>();
    long endNs = System.nanoTime() + Long.parseLong(arguments[1]) * 1_000_000_000;
    while (System.nanoTime() < endNs) {
      double[] round = new double[benchmarks.size()];
      for (int build = 0; build < round.length; build++) {
        round[build] =
            ((DoubleSupplier) benchmarks.get(build).getConstructor().newInstance()).getAsDouble();
      }
      rounds.add(round);
    }
    List<double[]> measured = rounds.subList(rounds.size() / 2, rounds.size());
    for (int build = 0; build < benchmarks.size(); build++) {
      printResult(arguments[build + 2], build, measured);
    }
  }

  private static void printResult(String name, int build, List<double[]> rounds) {
    double[] times = rounds.stream().mapToDouble(round -> round[build]).sorted().toArray();
    double[] ratios =
        rounds.stream().mapToDouble(round -> round[build] / round[0]).sorted().toArray();
    int count = rounds.size();
    System.out.printf(
        "%s: median %.0f ns; ratio to the first build %.2f, quartiles %.2f to %.2f; %d rounds%n",
        name, times[count / 2], ratios[count / 2], ratios[count / 4], ratios[3 * count / 4], count);
  }

  private static ClassLoader createLoader(Path directory) throws Exception {
    List<URL> urls = new ArrayList<>(List.of(directory.toUri().toURL()));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(directory, "*.jar")) {
      for (Path jar : jars) {
        urls.add(jar.toUri().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
