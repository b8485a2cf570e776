# checksum=79980536
formatVersion: 2
label: fixture/V03/overdue-locks.yaml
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
