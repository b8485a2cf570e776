# A logged bound of an unlisted venue stopped a new leader

- **Found by** a model that read the code.
- **Symptom.** A node that led a shard before it had the config with a new venue threw `ArrayIndexOutOfBoundsException`.
- **Cause.** `Watermarks` has an element for each link, but was indexed with every venue that has a bound in the log.
- **Fix.** A venue without a link gets no logon, so there is no watermark to withhold.
- **Test.** `UnlistedVenueTest`.
