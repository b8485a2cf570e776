package io.leglock.operations;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and sets the CPUs on which Linux may run a process. */
public final class CpuAffinity {
  /** With fewer CPUs, reserving some costs more than it gains. */
  public static final int MIN_CPU_COUNT = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(CpuAffinity.class);
  private static final String ALLOWED_CPUS_PREFIX = "Cpus_allowed_list:";

  private CpuAffinity() {}

  /**
   * Keeps this process, and those that it starts later, off the CPU that completes every request of
   * the disk under {@code directory}. A thread on that CPU delays the fsyncs of all processes; see
   * journal/disk-interrupts.md. Does nothing where there is no such CPU, or no {@code taskset}.
   */
  public static void avoidDiskInterrupts(Path directory) {
    if (Runtime.getRuntime().availableProcessors() < MIN_CPU_COUNT) {
      return;
    }
    try {
      List<Integer> cpus = listAllowedCpus();
      long device = (Long) Files.getAttribute(directory, "unix:dev");
      Optional<Integer> interruptCpu = new DiskInterrupts(Path.of("/")).findSoleCpu(device);
      if (interruptCpu.isPresent() && cpus.remove(interruptCpu.get())) {
        setAllowedCpus(ProcessHandle.current().pid(), cpus);
      }
    } catch (IOException | UncheckedIOException | ClusterException e) {
      LOGGER.debug("the CPU affinity for the disk of {} is unchanged", directory, e);
    }
  }

  /** Returns the CPUs of this process in ascending order. */
  public static List<Integer> listAllowedCpus() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED_CPUS_PREFIX)) {
        return parseCpuList(line.substring(ALLOWED_CPUS_PREFIX.length()));
      }
    }
    throw new IOException("/proc/self/status has no " + ALLOWED_CPUS_PREFIX);
  }

  /** Retries, because taskset fails if one of the process's threads exits meanwhile. */
  public static void setAllowedCpus(long pid, List<Integer> cpus) {
    String cpuList = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    ProcessBuilder command =
        new ProcessBuilder("taskset", "-apc", cpuList, Long.toString(pid))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    Polling.waitUntilClear(
        Duration.ofSeconds(5),
        () -> {
          try {
            Process process = command.start();
            String error =
                new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            return process.onExit().join().exitValue() == 0 ? null : error;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Parses the kernel's list format, such as {@code 0-3,8}. */
  static List<Integer> parseCpuList(String text) {
    List<Integer> cpus = new ArrayList<>();
    for (String range : text.strip().split(",", -1)) {
      if (!range.isEmpty()) {
        String[] bounds = range.split("-", 2);
        IntStream.rangeClosed(
                Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
            .forEach(cpus::add);
      }
    }
    return cpus;
  }
}
