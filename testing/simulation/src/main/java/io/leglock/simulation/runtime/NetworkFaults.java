package io.leglock.simulation.runtime;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;

import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partitions and message faults that are in force. */
public final class NetworkFaults {
  /** Drops what {@code senders} send to {@code receivers}, and the reverse unless one-way. */
  public record Partition(
      List<? extends SimulatedProcess> senders,
      List<? extends SimulatedProcess> receivers,
      boolean isOneWay) {
    boolean blocksLink(SimulatedProcess sender, SimulatedProcess receiver) {
      return (senders.contains(sender) && receivers.contains(receiver))
          || (!isOneWay && senders.contains(receiver) && receivers.contains(sender));
    }
  }

  /** What happens to a message. A delay also reorders it, and a duplicate is delayed. */
  public enum Effect {
    LOSS,
    DELAY,
    DUPLICATION
  }

  /** Affects the messages of {@code types} that one of {@code processes} sends or receives. */
  public record MessageFault(
      Effect effect,
      double probability,
      long maxDelayNs,
      Set<MessageType> types,
      List<? extends SimulatedProcess> processes) {
    long drawDelayNs(SeededRandom random) {
      return MILLISECOND_NS + random.nextLong(maxDelayNs);
    }
  }

  /**
   * Adds {@code delayNs} to each message between one of {@code processes} and one of {@code peers}.
   */
  public record SlowLinks(
      List<? extends SimulatedProcess> processes,
      List<? extends SimulatedProcess> peers,
      long delayNs) {
    boolean containsLink(SimulatedProcess sender, SimulatedProcess receiver) {
      return (processes.contains(sender) && peers.contains(receiver))
          || (processes.contains(receiver) && peers.contains(sender));
    }
  }

  /** Loses the messages for {@code receiver} that {@code condition} accepts. */
  public record MessageFilter(
      String name, SimulatedProcess receiver, Predicate<Message> condition) {
    @Override
    public String toString() {
      return "the loss of " + name + " for " + receiver;
    }
  }

  private final List<MessageFilter> filters = new ArrayList<>();
  private final List<SlowLinks> slowLinks = new ArrayList<>();
  private final List<Partition> partitions = new ArrayList<>();
  private final List<MessageFault> messageFaults = new ArrayList<>();
  private final RunContext context;

  NetworkFaults(RunContext context) {
    this.context = context;
  }

  /** Adds {@code partition}, and returns the action that removes it. */
  public Runnable addPartition(Partition partition) {
    return addFault(partitions, partition);
  }

  /** Adds {@code fault}, and returns the action that removes it. */
  public Runnable addMessageFault(MessageFault fault) {
    return addFault(messageFaults, fault);
  }

  /** Adds {@code filter}, and returns the action that removes it. */
  public Runnable addMessageFilter(MessageFilter filter) {
    return addFault(filters, filter);
  }

  boolean isFiltered(SimulatedProcess receiver, Message message) {
    for (MessageFilter filter : filters) {
      if (filter.receiver() == receiver && filter.condition().test(message)) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code links}, and returns the action that removes them. */
  public Runnable addSlowLinks(SlowLinks links) {
    return addFault(slowLinks, links);
  }

  long computeDelayNs(SimulatedProcess sender, SimulatedProcess receiver) {
    long delayNs = 0;
    for (SlowLinks links : slowLinks) {
      delayNs += links.containsLink(sender, receiver) ? links.delayNs() : 0;
    }
    return delayNs;
  }

  public void removeAllFaults() {
    filters.clear();
    slowLinks.clear();
    partitions.clear();
    messageFaults.clear();
  }

  boolean isBlocked(SimulatedProcess sender, SimulatedProcess receiver) {
    for (Partition partition : partitions) {
      if (partition.blocksLink(sender, receiver)) {
        return true;
      }
    }
    return false;
  }

  @Nullable MessageFault drawFault(
      SimulatedProcess sender, SimulatedProcess receiver, MessageType type) {
    for (MessageFault fault : messageFaults) {
      if (fault.types().contains(type)
          && (fault.processes().contains(sender) || fault.processes().contains(receiver))
          && context.random().nextBoolean(fault.probability())) {
        return fault;
      }
    }
    return null;
  }

  private <T> Runnable addFault(List<T> faults, T fault) {
    context.trace().recordEvent("add " + fault);
    faults.add(fault);
    return () -> {
      if (faults.remove(fault)) {
        context.trace().recordEvent("remove " + fault);
      }
    };
  }
}
