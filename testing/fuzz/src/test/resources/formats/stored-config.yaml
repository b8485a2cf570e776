# checksum=eb9035d5
formatVersion: 1
initialLogNodes:
- 0
config:
  formatVersion: 1
  clusterId: fixture
  revision: 5
  laneCount: 2
  lockTtlMs: 50
  symbolCount: 1000
  accountCount: 3000
  faultControl: false
  tls: true
  coordinators:
  - name: C0
    host: 127.0.0.1
    port: 7000
    httpPort: 7010
    fixPort: 7011
    zone: a
    dataDirectory: data/C0
  venues:
  - name: V00
    host: 127.0.0.1
    port: 7100
    httpPort: 7101
    settings:
      throttle:
        sessionCount: 16
  shards:
  - initialNodes:
    - C0
    nodes:
    - C0
  tokens:
  - name: desk
    sha256: aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
    accounts:
    - A0007-A0009
    admin: false
  limits:
  - accounts: A0008
    maxLegQuantity: 5
    maxGroupNotional: 6
    maxGroupsPerSecond: 7
    maxGroupNotionalByCurrency:
      JPY: 8
    priceCollarPercent: 1.5
  markets:
    initialVenueCount: 1
    accountsHash: bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb
    venues:
    - name: CME
      status: ACTIVE
      instrumentsHash: cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc
