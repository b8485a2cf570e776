package io.leglock.harness.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The kernel's totals for the whole machine. CPU times are in ticks of 10 ms. */
record MachineCounters(
    long userTicks,
    long kernelTicks,
    long interruptTicks,
    long diskWaitTicks,
    long idleTicks,
    long stealTicks,
    long receivedSegments,
    long sentSegments,
    long retransmittedSegments) {
  /**
   * The mean rates over a period.
   *
   * @param busyCores the sum of the next three
   * @param kernelCores in system calls, which mostly send, receive and sync
   * @param networkCores in interrupts, which mostly deliver packets
   * @param diskWaitCores idle while a thread waits for the disk
   */
  record Usage(
      int cpuCount,
      double busyCores,
      double computingCores,
      double kernelCores,
      double networkCores,
      double diskWaitCores,
      double idleCores,
      double stealCores,
      long tcpSegmentsInPerSecond,
      long tcpSegmentsOutPerSecond,
      long tcpRetransmitsPerSecond) {}

  /** Returns zeros on a system without {@code /proc}. */
  static MachineCounters readCounters() {
    try {
      return parseCounters(
          Files.readAllLines(Path.of("/proc/stat")).get(0),
          Files.readAllLines(Path.of("/proc/net/snmp")));
    } catch (IOException e) {
      return new MachineCounters(0, 0, 0, 0, 0, 0, 0, 0, 0);
    }
  }

  static MachineCounters parseCounters(String cpuLine, List<String> snmpLines) {
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] ticks = Stream.of(cpuLine.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
    List<List<String>> tcpRows =
        snmpLines.stream()
            .filter(line -> line.startsWith("Tcp:"))
            .map(line -> List.of(line.split(" ")))
            .toList();
    ToLongFunction<String> tcp =
        name -> Long.parseLong(tcpRows.get(1).get(tcpRows.get(0).indexOf(name)));
    return new MachineCounters(
        ticks[0] + ticks[1],
        ticks[2],
        ticks[5] + ticks[6],
        ticks[4],
        ticks[3],
        ticks[7],
        tcp.applyAsLong("InSegs"),
        tcp.applyAsLong("OutSegs"),
        tcp.applyAsLong("RetransSegs"));
  }

  Usage computeUsageSince(MachineCounters start, double seconds) {
    ToDoubleFunction<ToLongFunction<MachineCounters>> toCores =
        ticks -> Math.rint((ticks.applyAsLong(this) - ticks.applyAsLong(start)) / seconds) / 100;
    return new Usage(
        Runtime.getRuntime().availableProcessors(),
        toCores.applyAsDouble(
            counters -> counters.userTicks + counters.kernelTicks + counters.interruptTicks),
        toCores.applyAsDouble(MachineCounters::userTicks),
        toCores.applyAsDouble(MachineCounters::kernelTicks),
        toCores.applyAsDouble(MachineCounters::interruptTicks),
        toCores.applyAsDouble(MachineCounters::diskWaitTicks),
        toCores.applyAsDouble(MachineCounters::idleTicks),
        toCores.applyAsDouble(MachineCounters::stealTicks),
        Math.round((receivedSegments - start.receivedSegments) / seconds),
        Math.round((sentSegments - start.sentSegments) / seconds),
        Math.round((retransmittedSegments - start.retransmittedSegments) / seconds));
  }
}
