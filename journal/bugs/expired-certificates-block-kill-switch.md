# With expired certificates, the kill switch could not connect

- **Found by:** a model that tested clocks and certificates.
- **Symptom:** with every clock three years ahead, `kill-switch on` failed with "no seed answered", while open connections continue.
- **Cause:** the command verified the validity period, like every client.
- **Rejected:** closing connections at the expiry, since one wrong clock would then stop a node; and ignoring the period, which would revive
  the key of every drained node.
- **Fix:** `kill-switch on` also accepts an expired certificate that is byte for byte the one in its directory, of a node that is not drained.
- **Limits:** it needs the directory that issued the certificates, before `cluster renew` replaces them. Other commands still fail.
- **Test:** `TlsTest.aPinningClientAcceptsOnlyTheExpiredCertificateThatItHolds`. The command itself was run under libfaketime.
