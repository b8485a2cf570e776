# After a change of host, the certificate named the old one

- **Found by:** a model that read the provisioning code.
- **Symptom:** after `cluster apply` moved a stopped venue, it started, but `cluster status` failed with "No subject alternative names".
- **Cause:** nothing issued a certificate for the new host, and neither the documentation nor the error said so.
- **Fix:** `cluster apply` issues one if its directory has the CA key. Otherwise the error names `cluster renew`.
- **Test:** `CredentialsEndToEndTest.applyIssuesACertificateForAChangedHost`.
