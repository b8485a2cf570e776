package io.leglock.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.gateway.TestMarkets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamedInstrumentTest extends FixGatewayFixture {
  private static final String LIST =
      "35=E|34=%d|66=a|394=3|68=2|73=2|11=a1|67=1|100=V00|55=TPC|54=1|38=1|44=1"
          + "|11=a2|67=2|100=V01|54=2|38=1|44=1";
  private static final String MULTILEG =
      "35=AB|34=%d|11=a|54=1|55=[N/A]|555=2|600=TPC|616=V00|623=1|624=1|566=0.00000231"
          + "|600=TPC|616=V01|623=1|624=2|566=0.00000158|60=NOW|38=100.00000000|40=2|44=0.0000009";

  @BeforeEach
  void defineInstruments() {
    markets = TestMarkets.FIRST;
    coordinator.resubmissionMarkets = TestMarkets.SECOND;
  }

  @ParameterizedTest
  @ValueSource(strings = {LIST + "|55=TPC|202=50", LIST + "|55=tpc", MULTILEG})
  void unchangedResubmissionGetsItsFillsAfterARedefinition(String order) throws Exception {
    try (FixPeer peer = openSession("A")) {
      for (int sequence = 2; sequence <= 3; sequence++) {
        peer.runScript("> " + order.formatted(sequence) + "; < 17=A0007:a:1:1; < 17=A0007:a:2:1");
        assertThat(peer.readMessage()).contains("=COMMITTED|");
        markets = TestMarkets.SECOND;
      }
    }
  }

  @Test
  void earlierDefinitionStartsNoNewList() throws Exception {
    markets = TestMarkets.SECOND;
    try (FixPeer peer = openSession("A")) {
      peer.runScript("> " + LIST.formatted(2) + "|55=TPC|202=50; < 39=8; < 39=8; < 431=7");
      assertThat(coordinator.groups).isEmpty();
    }
  }

  @Test
  void trailingZerosOfOrderQuantityDoNotRoundTheNetPrice() throws Exception {
    try (FixPeer peer = openSession("A")) {
      peer.runScript(
          "> " + MULTILEG.formatted(2) + "; < 442=2; < 442=2; < 31=0.00000073|6=0.00000073");
    }
  }
}
