# An unquoted name in YAML became another name

- **Found by:** a model that reviewed the dependencies.
- **Symptom:** `limits: [{accounts: 0x10, maxLegQuantity: 1}]` limited the account `16`, and left `0x10` unlimited.
  Separately, `YamlFiles.applyOverrides` appended to a list instead of replacing it.
- **Cause:** Jackson parses the integer, and then converts it to its decimal text. It merges arrays by default.
- **Fix:** An integer whose text is not its decimal form is an error where a string is expected. Overrides replace a
  list.
- **Rejected:** Rejecting every such integer breaks `maxLegQuantity: 1_000`. Rejecting every integer as a string breaks
  `accounts: 16`. Both have the intended meaning.
- **Cost:** Such a name needs quotes.
- **Test:** `YamlFilesTest.rejectsValuesThatParsingWouldChange` and `overrideReplacesAList`.
