# A second CSV header was skipped as a comment, and columns were swapped

- **Found by:** a model that tested the command line.
- **Symptom:** Two files whose headers start with `# id` were joined. The second had quantity and price in the other order, and its
  groups traded with the two swapped.
- **Cause:** The first such row counts as the header, but a later one that differs counted as a comment.
- **Fix:** A comment that would count as a header is an error, unless it repeats the first.
- **Cost:** A comment with three column names in separate cells must be reworded.
- **Test:** `CsvAmbiguityTest.commentedHeaderMustRepeatTheFirst`.
