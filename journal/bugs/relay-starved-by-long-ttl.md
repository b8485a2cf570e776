# With a TTL of seconds, a venue that reached only followers waited for two TTLs

- **Found by** a model that tested the commit protocol, with a TTL of 8 s: locks ended after 16 s.
- **Cause.** Relayed answers need session budget, which a logon grants. The leader sent logons through a relay only once the
  link was silent, which takes two leases.
- **Fix.** After 300 ms without a direct answer, logons go through every replica that has relayed for the venue.
- **Rejected.** A shorter silence timeout: it would refuse groups at a venue that is slow but within a long TTL.
- **Cost.** Up to four more logons in each heartbeat, while the direct route fails.
- **Test.** `VenueHeartbeatTest`.
