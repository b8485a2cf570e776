# With expired certificates, `cluster status` advised `node replace`

- **Found by:** a model that tested clocks and certificates.
- **Symptom:** Each shard said "no leader serves groups" and "C0 is down: start it, or run `leglock node replace`", although the
  nodes ran.
- **Cause:** Every process without a status counted as down.
- **Fix:** A process whose certificate the command rejects, or that rejects its token, is `UNRESPONSIVE`. Its shards give that
  reason, and call the leader unknown unless a readable replica leads.
- **Cost:** None.
- **Test:** `ClusterCommandEndToEndTest.statusDoesNotCallANodeWithARejectedCertificateDown`, with a wrong CA. The command was also run
  three years ahead under libfaketime.
