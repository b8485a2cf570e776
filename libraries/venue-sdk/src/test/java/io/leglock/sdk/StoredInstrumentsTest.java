package io.leglock.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.TradingStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredInstrumentsTest {
  @TempDir Path dataPath;

  @Test
  void replacesAMissingTableByTheLastOne() {
    assertThat(resolveTable(MarketTable.EMPTY).listEntries()).isEmpty();
    for (long referenceTicks : List.of(100, 101)) {
      Contract contract = new Contract(Units.NUMBERED, "USD", Map.of());
      MarketTable table =
          MarketTable.of(
              List.of(
                  new Instrument(
                      "X", contract, referenceTicks, Instrument.NO_COLLAR, TradingStatus.ACTIVE)));
      assertThat(resolveTable(table)).isSameAs(table);
      assertThat(resolveTable(MarketTable.EMPTY).getHash()).isEqualTo(table.getHash());
    }
  }

  private MarketTable resolveTable(MarketTable configured) {
    return StoredInstruments.ofDataDirectory(dataPath).resolveTable(configured);
  }
}
