# Disks of an abandoned history rejoined

- **Found:** by a model that reproduced the documented limits. After a rollback of everything, a node on its earlier disk led
  and traded a halted account. A venue on such a disk served with single legs in its ledger. Both read healthy.
- **Cause:** The two histories had equal terms, indexes and sequence numbers, and only recent outcomes were compared.
- **Fix and cost:** A [random history ID](../history-id.md).
- **Test:** `HistoryIdTest`, `AbandonedHistoryTest`.
