# An S&P 500 future, and three funds that hold the index. The prices are illustrative.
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
