import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.SessionMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Samples the time from a group's first RESERVE to a venue until that venue's first vote. */
final class RoundTrips {
  private static final int SAMPLING_INTERVAL = 64;

  private record Key(int venue, int shard, long sequence) {}

  private final Map<Key, Long> sendTimesNs = new HashMap<>();
  private final Map<Key, Long> roundTripsNs = new HashMap<>();

  void recordMessage(
      Address sender, Address receiver, Message message, long sentNs, long arrivalNs) {
    if (message instanceof SessionMessage envelope
        && envelope.body() instanceof Reserve reserve
        && reserve.sequence() % SAMPLING_INTERVAL == 0) {
      sendTimesNs.putIfAbsent(
          new Key(receiver.index(), reserve.shard(), reserve.sequence()), sentNs);
    } else if (message instanceof Vote vote && vote.sequence() % SAMPLING_INTERVAL == 0) {
      Key key = new Key(sender.index(), vote.shard(), vote.sequence());
      roundTripsNs.putIfAbsent(key, arrivalNs - sendTimesNs.get(key));
    }
  }

  double getMeanMs(IntPredicate venueFilter) {
    return roundTripsNs.entrySet().stream()
        .filter(entry -> venueFilter.test(entry.getKey().venue()))
        .mapToDouble(entry -> entry.getValue() / 1e6)
        .average()
        .orElse(0);
  }
}
