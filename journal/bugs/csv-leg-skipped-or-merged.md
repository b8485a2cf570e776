# A CSV leg was skipped, or two groups were merged

- **Found by:** a model that tested the command line.
- **Symptom:** Two legs of three traded if the third was a `SHORT` above the header, started with `#N/A Invalid
  Security`, or lay between two ditto marks. Two groups with the ID `Err:502` traded as one.
- **Cause:** Title rows, comments and formula errors were recognized by short lists of spellings.
- **Fix:** A row above the header is an error if it has a side or the shape of a leg. Every `#` before a capitalized
  word counts as a formula error. A cell with a line break and the separators of a row is an error.
- **Cost and limits:** A leg that is commented out as `#SPY,...` is an error, and needs a space after the marker.
- **Test:** `CsvAmbiguityTest`.
