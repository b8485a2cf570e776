package io.leglock.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A venue on an old disk gets a restored trade only once its books have the instrument. */
class RestoredInstrumentTest implements Venue {
  private static final Address LEADER = Address.ofCoordinator(0, 0);

  private final List<Message> sentMessages = new ArrayList<>();
  private final List<VenueOrder> restoredOrders = new ArrayList<>();

  @Test
  void restoredTradeWaitsForItsInstrument() {
    List<ShardPlacement> shards = List.of(new ShardPlacement(List.of(0), List.of(0)));
    Topology topology = new Topology(1, new Catalog(2, 10, 1), 1, List.of(), List.of(), shards);
    VenueSetup setup =
        new VenueSetup(
            0, topology, VenueConfig.DEFAULT, new Random(1), new Metrics(), Runnable::run, 1);
    MemoryLog log = new MemoryLog();
    VenueEngine engine =
        new VenueEngine(
            setup,
            unused -> this,
            ParticipantSettings.DEFAULT,
            (receiver, message) -> sentMessages.add(message.toRecord()),
            log,
            () -> 1);
    engine.setConfigExpiry(0);
    engine.poll(1);
    log.completeSync();
    engine.poll(1);

    Leg leg = new Leg(0, Catalog.FIRST_NAMED_INDEX, Side.BUY, 1, 100);
    VenueOrder order = new VenueOrder(new GroupId(0, "a"), List.of(new IndexedLeg(0, leg)));
    Execution execution = new Execution(0, 0, order, List.of(new Fill(0, 1, 100)));
    long incarnation = ((ReplayRequest) sentMessages.get(0)).incarnation();
    ReplayPage page = new ReplayPage(0, incarnation, -1, 1, 1, 1, 1, List.of(execution), List.of());
    engine.onMessage(LEADER, page, 2);
    assertThat(restoredOrders).isEmpty();

    Contract contract = new Contract(Units.NUMBERED, "USD", Map.of());
    engine.updateInstruments(
        MarketTable.of(
            List.of(
                new Instrument("X", contract, 100, Instrument.NO_COLLAR, TradingStatus.ACTIVE))));
    engine.onMessage(LEADER, page, 3);
    assertThat(restoredOrders).containsExactly(order);
  }

  @Override
  public void restoreExecution(VenueOrder order, List<Fill> fills, long nowNs) {
    restoredOrders.add(order);
  }

  @Override
  public LockResult lock(VenueOrder order, long nowNs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Hold restore(VenueOrder order, List<Fill> fills, long nowNs) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Hold hold, long nowNs) {}

  @Override
  public void release(Hold hold, long nowNs) {}
}
