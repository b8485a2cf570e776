extends: peak.yaml
description: A cash-and-carry basket trades while a small cluster loses its leader, and then every coordinator node
durationSeconds: 22
warmUpSeconds: 5
cluster: {venueCount: 3, laneCount: 1, shardCount: 2, tls: false}
venues:
  books: {baseLots: 100000}
workload: {rate: 100, probeRatio: 0.05}
faults:
  - {action: kill, target: busiest_leader, atSeconds: 2, durationMs: 1000}
  - {action: kill, target: all_coordinators, atSeconds: 10, durationMs: 2500}
markets:
  accounts: [index-arb/basis, index-arb/hedge]
  venues:
    - name: CME
      instruments:
        - {symbol: ESH7, securityType: FUT, maturityMonthYear: "202703", tickSize: "0.25", multiplier: "50", currency: USD, referencePrice: "6040.00"}
    - name: ARCA
      instruments:
        - {symbol: SPY, securityType: CS, tickSize: "0.01", currency: USD, referencePrice: "600.00"}
        - {symbol: VOO, securityType: CS, tickSize: "0.01", currency: USD, referencePrice: "550.00"}
    - name: NASDAQ
      instruments:
        - {symbol: IVV, securityType: CS, tickSize: "0.01", currency: USD, referencePrice: "602.00"}
baskets:
  share: 1
  groups:
    # Sell the future and buy the funds, for a credit of at least 1,150 USD.
    - id: cash-and-carry
      account: index-arb/basis
      maxNetCost: "-1150.00"
      legs:
        - {venue: CME, symbol: ESH7, side: SELL, quantity: 1, limitPrice: "6035.00"}
        - {venue: ARCA, symbol: SPY, side: BUY, quantity: 300, limitPrice: "600.25"}
        - {venue: ARCA, symbol: VOO, side: BUY, quantity: 110, limitPrice: "550.25"}
        - {venue: NASDAQ, symbol: IVV, side: BUY, quantity: 100, limitPrice: "602.25"}
