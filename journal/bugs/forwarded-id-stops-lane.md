# A forwarded SUBMIT with an ID of invalid UTF-8 stopped a node

- **Found** by a model that reviewed the fixed-width formats, before their release. It was reproduced in unit tests, not on real processes.
- **Cause.** A lane decodes the SUBMIT in a `ForwardedRequest` to a record, and encodes it again to get a view. Each invalid byte of
  the ID becomes three, so 11,000 of them exceed the length field, and that exception was outside the handler for invalid groups.
  A gateway without a config lease forwarded such a group unvalidated, and retained up to 32 KiB for it.
- **Fix.** The lane answers INVALID. A gateway always validates the ID's text and the leg count, which depend on no config.
- **Tests.** `MalformedSubmitTest`, `ExpiredLeaseTest`.
