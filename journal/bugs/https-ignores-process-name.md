# HTTPS sent a venue's token to another venue on its port

- **Found by:** a model that reviewed the isolation of venues.
- **Symptom:** a server with the certificate of V01, on the HTTP port of V00, received the status token of V00.
- **Cause:** the JDK verifies the host, which both certificates name.
- **Fix:** `ProcessTrustManager` also requires the common name of the process that owns the port, before any request is sent.
- **Rejected:** one HTTP client for each process, which costs a thread for each.
- **Cost:** none.
- **Test:** `CredentialsEndToEndTest.httpsAcceptsOnlyTheVenueThatOwnsThePort`.
