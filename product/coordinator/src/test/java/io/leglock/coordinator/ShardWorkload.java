package io.leglock.coordinator;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.client.Submit;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** The groups of {@code peak.yaml} from a gateway, with a token for each account. */
final class ShardWorkload {
  static final int VENUE_COUNT = 40;
  static final String GATEWAY_TOKEN = "gateway";

  private static final int SYMBOL_COUNT = 1_000;
  static final int ACCOUNT_COUNT = 3_000;
  private static final long REFERENCE_TICKS = 10_000;

  /** What a real user sends beyond the reference workload. */
  enum Feature {
    NAMED_MARKETS,
    TEXT_IDS,
    TRADE_DATES,
    LIMITS,
    CREDIT_LIMITS,
    NET_COST,
    TAGS,
    RATE_LIMITS
  }

  final Catalog catalog;
  final AccessPolicy policy;

  private final Set<Feature> features;
  private final int firstIndex;
  private final Random random = new Random(1);
  private final LocalDate tradeDate = LocalDate.now(ZoneOffset.UTC);
  private long nextRequestId;

  ShardWorkload(Set<Feature> features) {
    this.features = features;
    boolean isNamed = features.contains(Feature.NAMED_MARKETS);
    firstIndex = isNamed ? Catalog.FIRST_NAMED_INDEX : 0;
    Markets numbered = Markets.of(new Catalog(VENUE_COUNT, SYMBOL_COUNT, ACCOUNT_COUNT), Map.of());
    Markets markets = isNamed ? addNames(numbered) : numbered;
    catalog = markets.getCatalog();
    Map<String, Grant> grants = new HashMap<>();
    grants.put(
        AccessPolicy.hashToken(GATEWAY_TOKEN), new Grant("service-G0", List.of(), Role.GATEWAY));
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      AccountRange range = new AccountRange(firstIndex + index, firstIndex + index);
      grants.put(
          AccessPolicy.hashToken("token-" + index),
          new Grant("desk-" + index, List.of(range), false));
    }
    boolean hasLimits = features.contains(Feature.LIMITS);
    AccountLimits limits =
        new AccountLimits(
            AccountRange.ALL,
            hasLimits ? new BigDecimal("5000") : null,
            hasLimits ? Map.of("USD", new BigDecimal("25000000.50")) : Map.of(),
            hasLimits ? new BigDecimal("2.5") : null,
            features.contains(Feature.RATE_LIMITS) ? 100_000 : Long.MAX_VALUE);
    CreditLimit creditLimit =
        new CreditLimit("each", AccountSet.ALL, true, "USD", CreditLimit.MAX_AMOUNT, 0, 0);
    policy =
        new AccessPolicy(grants, List.of(limits), markets)
            .withCreditLimits(
                features.contains(Feature.CREDIT_LIMITS) ? List.of(creditLimit) : List.of());
  }

  private static Markets addNames(Markets numbered) {
    Units units = new Units(new BigDecimal("0.25"), BigDecimal.ONE, new BigDecimal("5"));
    Contract contract = new Contract(units, "USD", Map.of());
    List<Instrument> instruments =
        IntStream.range(0, SYMBOL_COUNT)
            .mapToObj(
                index ->
                    new Instrument(
                        "FUT" + index,
                        contract,
                        REFERENCE_TICKS,
                        Instrument.NO_COLLAR,
                        TradingStatus.ACTIVE))
            .toList();
    return numbered.withTables(
        MarketTable.of(
            IntStream.range(0, ACCOUNT_COUNT)
                .mapToObj(index -> new NamedAccount("FUND" + index, TradingStatus.ACTIVE))
                .toList()),
        IntStream.range(0, VENUE_COUNT)
            .mapToObj(
                venue ->
                    new Markets.Listing(
                        "EXCHANGE" + venue, TradingStatus.ACTIVE, MarketTable.of(instruments)))
            .toList());
  }

  Submit drawSubmit(long startDeadlineNs) {
    List<Leg> legs = new ArrayList<>();
    int legCount = random.nextInt(Group.MIN_LEG_COUNT, Group.MAX_LEG_COUNT + 1);
    while (legs.size() < legCount) {
      boolean isHot = !legs.isEmpty() && random.nextDouble() < 0.8;
      legs.add(
          new Leg(
              isHot ? 0 : random.nextInt(1, VENUE_COUNT),
              firstIndex + drawZipfIndex(SYMBOL_COUNT),
              random.nextBoolean() ? Side.BUY : Side.SELL,
              random.nextInt(10, 40),
              REFERENCE_TICKS + random.nextInt(-25, 26)));
    }
    int accountIndex = drawZipfIndex(ACCOUNT_COUNT);
    String text =
        features.contains(Feature.TEXT_IDS)
            ? "basket-20270110-" + (10_000_000 + nextRequestId)
            : new UUID(random.nextLong(), random.nextLong()).toString();
    Group group =
        new Group(new GroupId(firstIndex + accountIndex, text), legs)
            .withTradeDate(features.contains(Feature.TRADE_DATES) ? tradeDate : null)
            .withMaxNetCost(
                features.contains(Feature.NET_COST) ? new BigDecimal("9000000.75") : null);
    String tag = features.contains(Feature.TAGS) ? "strategy=basis;signal=" + nextRequestId : "";
    Submitter submitter =
        new Submitter(
            "desk-" + accountIndex, random.nextInt(Submitter.MAX_CALL_ID), OrderDetails.ofTag(tag));
    return new Submit(++nextRequestId, group, startDeadlineNs, false, submitter);
  }

  private int drawZipfIndex(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
