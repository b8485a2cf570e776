package io.leglock.harness.run;

import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.Split;
import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.Workload;
import io.leglock.protocol.group.NameFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Separates in the report the accounts and venues that a scenario singles out from the others. */
final class ReportSplits {
  /** With faults at more venues, as in a chaos run, they single out none. */
  private static final int MAX_FAULTY_VENUE_COUNT = 4;

  private ReportSplits() {}

  /** {@code faults} name the venues that the scenario's roles selected. */
  static List<Split> listSplits(Scenario scenario, List<Fault> faults) {
    List<Split> splits = listAccountSplits(scenario.workload());
    Set<String> names = new TreeSet<>();
    faults.forEach(fault -> names.addAll(fault.targets()));
    names.removeIf(name -> Names.findIndex(name, Names::formatVenue) < 0);
    if (names.size() > MAX_FAULTY_VENUE_COUNT) {
      names.clear();
    }
    names.addAll(scenario.venues().overrides().keySet());
    scenario.faults().forEach(fault -> names.addAll(fault.target()));
    for (int venue = 0; venue < scenario.cluster().venueCount(); venue++) {
      String name = NameFormat.VENUE.format(venue);
      if (names.contains(name)) {
        splits.add(Split.ofVenue("using " + name, venue, true));
        splits.add(Split.ofVenue("avoiding " + name, venue, false));
      }
    }
    return splits;
  }

  private static List<Split> listAccountSplits(Workload workload) {
    NavigableSet<Integer> rangeEnds = new TreeSet<>();
    for (Workload.ExtraAccount extra : workload.extraAccounts()) {
      int account = NameFormat.ACCOUNT.parse(extra.account());
      rangeEnds.addAll(List.of(account - 1, account, workload.accountCount() - 1));
    }
    List<Split> splits = new ArrayList<>();
    int first = 0;
    for (int last : rangeEnds.tailSet(0)) {
      String suffix = last == first ? "" : " to " + NameFormat.ACCOUNT.format(last);
      splits.add(Split.ofAccounts(NameFormat.ACCOUNT.format(first) + suffix, first, last));
      first = last + 1;
    }
    return splits;
  }
}
