# checksum=d54c67b
formatVersion: 1
entries:
- lock:
    shard: 9
    sequence: 300
    account: 7
    groupId: basket-1
    tradeDate: 2027-01-08
    venues:
    - 3
    - 40
    precedesRestart: true
    state: IN_DOUBT
  overdueAtMs: 1800000000000
  finishedAtMs: 0
