package io.leglock.harness.run;

import java.util.function.DoubleUnaryOperator;

/**
 * How threads spent a period, as fractions of it. The rest is their wait for messages and timers.
 *
 * @param kernel in system calls, which mostly send, receive and sync
 * @param cpuWait runnable, without a core
 * @param diskWait in uninterruptible sleep; it is sampled, and the others are exact
 */
record ThreadTimes(String name, double computing, double kernel, double cpuWait, double diskWait) {
  ThreadTimes addTimes(ThreadTimes other) {
    return new ThreadTimes(
        name,
        computing + other.computing,
        kernel + other.kernel,
        cpuWait + other.cpuWait,
        diskWait + other.diskWait);
  }

  ThreadTimes selectBusier(ThreadTimes other) {
    return computing + kernel >= other.computing + other.kernel ? this : other;
  }

  /** Returns the quotients, rounded to hundredths. */
  ThreadTimes divideTimes(double divisor) {
    DoubleUnaryOperator divide = value -> Math.rint(100 * value / divisor) / 100;
    return new ThreadTimes(
        name,
        divide.applyAsDouble(computing),
        divide.applyAsDouble(kernel),
        divide.applyAsDouble(cpuWait),
        divide.applyAsDouble(diskWait));
  }
}
