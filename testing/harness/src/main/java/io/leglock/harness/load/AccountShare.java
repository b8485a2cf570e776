package io.leglock.harness.load;

import io.leglock.harness.scenario.Workload;
import io.leglock.protocol.group.NameFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of a workload that one thread offers.
 *
 * @param rateFactor the fraction of the workload's rate that goes to {@code accounts}
 * @param extraRateFactors the same for each of the workload's extra accounts
 */
record AccountShare(ZipfSampler accounts, double rateFactor, List<Double> extraRateFactors) {
  /** Returns {@code fraction} of the groups of every account. */
  static AccountShare ofFraction(Workload workload, double fraction) {
    return new AccountShare(
        new ZipfSampler(workload.accountCount()),
        fraction,
        workload.extraAccounts().stream().map(extra -> fraction * extra.rateFactor()).toList());
  }

  /** Returns all the groups of {@code accounts}, which ascend. */
  static AccountShare ofAccounts(Workload workload, int[] accounts) {
    ZipfSampler sampler = new ZipfSampler(accounts);
    return new AccountShare(
        sampler,
        sampler.getTotalWeight() / new ZipfSampler(workload.accountCount()).getTotalWeight(),
        workload.extraAccounts().stream()
            .map(
                extra ->
                    Arrays.binarySearch(accounts, NameFormat.ACCOUNT.parse(extra.account())) < 0
                        ? 0
                        : extra.rateFactor())
            .toList());
  }

  /** Returns the accounts of each thread: the busiest first, each to the least loaded thread. */
  static int[][] divideAccounts(int accountCount, int threadCount) {
    double[] weights = new double[threadCount];
    List<IntStream.Builder> accounts =
        Stream.generate(IntStream::builder).limit(threadCount).toList();
    for (int account = 0; account < accountCount; account++) {
      int thread = 0;
      for (int other = 1; other < threadCount; other++) {
        thread = weights[other] < weights[thread] ? other : thread;
      }
      weights[thread] += ZipfSampler.getWeight(account);
      accounts.get(thread).add(account);
    }
    return accounts.stream().map(builder -> builder.build().toArray()).toArray(int[][]::new);
  }

  double sumRateFactors() {
    return rateFactor + extraRateFactors.stream().mapToDouble(Double::doubleValue).sum();
  }
}
