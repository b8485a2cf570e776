# Three branches matched an error's text

- **Found by** a model that reviewed the design, and a search for others. Rewording a message would have changed behaviour silently.

| Branch | Now |
|---|---|
| `ConfigClient` hid a follower's reason behind the leader's | The problem code `NOT_CONFIG_LEADER` |
| `ClusterHealth` recognised a config rollback | The gauge `config_rolled_back` |
| `TlsErrors` recognised a certificate of another host by the JDK's message | The exception's class |

- **Failed attempt.** `ConfigLog` first threw the HTTP problem itself. Its callers in the simulated cluster retry on `RequestFailedException`, so it throws a subclass.
- **Left.** `ErrorMessages` compares messages only to print none twice, and `UnparsableMessage` cuts a quoted FIX message out of one.
- **Tests.** `ConfigClientTest`, `ClusterHealthTest.detectsAConfigRollbackByItsMetric`.
