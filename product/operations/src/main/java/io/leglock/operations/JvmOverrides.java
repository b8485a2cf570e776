package io.leglock.operations;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Adapts default JVM options to the memory limit and to the operator's own options. */
final class JvmOverrides {
  /** The rest is for direct buffers, compiled code and the page cache. */
  private static final double MAX_HEAP_FRACTION = 0.5;

  private JvmOverrides() {}

  static List<String> readOptions(String variable) {
    String text = System.getenv(variable);
    return text == null || text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
  }

  static void applyOverrides(List<String> options, List<String> overrides) {
    removeConflicts(options, overrides);
    options.addAll(overrides);
  }

  /** Removes the options that {@code overrides} sets too, or with which the JVM would not start. */
  static void removeConflicts(List<String> options, List<String> overrides) {
    for (String override : overrides) {
      String key = getKey(override);
      if (key.matches("-XX:(MaxRAM|(Max|Initial)(RAMPercentage|HeapSize))")) {
        options.removeIf(JvmOverrides::isHeapSize);
      } else if (isHeapSize(override)
          && !key.equals("-Xmn")
          && parseBytes(override) < findBytes(options, "-Xms")) {
        options.removeIf(option -> option.startsWith("-Xms") || option.startsWith("-Xmn"));
      } else if (isHeapSize(override)
          && key.equals("-Xms")
          && parseBytes(override) > findBytes(options, "-Xmx")) {
        options.removeIf(option -> option.startsWith("-Xmx"));
      }
      options.removeIf(option -> getKey(option).equals(key));
    }
  }

  static void fitHeapToContainer(List<String> options) {
    // Short commands set no heap size, and so do not load the management classes.
    if (findBytes(options, "-Xms") > 0) {
      fitHeap(
          options,
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
    }
  }

  /** Scales all heap sizes down by one factor, until they fit {@code memoryBytes}. */
  static void fitHeap(List<String> options, long memoryBytes) {
    double factor =
        MAX_HEAP_FRACTION
            * memoryBytes
            / Math.max(findBytes(options, "-Xms"), findBytes(options, "-Xmx"));
    if (factor < 1) {
      options.replaceAll(
          option ->
              isHeapSize(option)
                  ? getKey(option) + (long) (factor * parseBytes(option) / (1 << 20)) + "m"
                  : option);
    }
  }

  /** Two options with the same key set the same thing. */
  private static String getKey(String option) {
    if (option.matches("-XX:\\+Use\\w+GC")) {
      return "collector";
    }
    return isHeapSize(option)
        ? option.substring(0, 4)
        : option.replaceAll("(?<=^-XX:)[+-]|=.*", "");
  }

  private static boolean isHeapSize(String option) {
    return option.matches("-Xm[snx]\\d+[kmgtKMGT]?");
  }

  /** Returns 0 if no option has {@code key}. */
  private static double findBytes(List<String> options, String key) {
    for (String option : options) {
      if (option.startsWith(key)) {
        return parseBytes(option);
      }
    }
    return 0;
  }

  private static double parseBytes(String option) {
    int exponent = "kmgt".indexOf(Character.toLowerCase(option.charAt(option.length() - 1))) + 1;
    return Double.parseDouble(option.replaceAll("\\D", "")) * Math.pow(1024, exponent);
  }
}
