# A CSV traded an ambiguous size, a doubled leg, or without an order term

- **Found by:** a model that reproduced the recorded limits of the CSV reader.
- **Symptom:** The quantity `1.500` traded 1.5, a pasted row traded twice, and `--ignore-column "Stp Px"` dropped a stop
  price.
- **Cause:** A fine lot size exempted `1.500`, only `legCount` detected equal rows, and order terms were a deny list of
  names.
- **Fix:** Such a quantity is always an error, and such a price is one if it is under a tenth of the reference price.
  Equal legs need `legCount`. An ignored column may hold a number, a date or an order condition only if an allow list of
  names, such as `Trader ID`, has it. A second option to ignore numbers was rejected, since it would drop the same
  terms.
- **Cost and limits:** A quantity of 1.125 must be written `1.1250`. A missing row stays undetectable without
  `legCount`, since the file is then a valid smaller basket. So does an order term in free text, in a column that the
  user asks to ignore.
- **Test:** `CsvAmbiguityTest`.
