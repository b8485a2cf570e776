# An unquoted thousands separator shifted the cells of a CSV row

- **Found by:** a model that tested the command line.
- **Symptom:** Under `quantity,limitPrice,note`, the cells `1,500,100.25` bought 1 at a limit of 500.
- **Cause:** Short rows were accepted, so a row with one separator too many and no empty last cell had the width of the
  header.
- **Fix:** Each row needs the header's cell count. That alone is not enough: in a hedge of `1,500` against `1,500`,
  every row has it. So `SplitNumbers` also rejects a row in which two cells can be one number and the remaining cells
  fit one column to the left.
- **Failed attempt:** The first version knew only plain numbers, so `1,500,$90.25` still hid the price in the note.
- **Cost and limits:** Files with short rows, and some with a whole price, such as `10,600,2200` under `maxNetCost`,
  need an edit. `10,600.00,2200` is read as written: it is the ordinary form of that row, although it could be a
  quantity of 10,600.00.
- **Test:** `CsvAmbiguityTest`.
