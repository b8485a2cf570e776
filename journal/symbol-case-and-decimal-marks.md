# Letter case of symbols, and decimal marks

## Problem

Three inputs traded something other than what the user wrote, with default settings:

- With only `TPC` defined, a sale of the preferred share `TpC` sold `TPC`. The two could not both be defined.
- A comma-separated file with the quantity `1.500` and the price `"2,05"` traded 1.5. Each cell was parsed alone.
- A wrong strike got the advice to pass `--ignore-column`, which then traded the instrument without that strike.

The options below were compared on paper.

## Symbols

| Option | Result |
|---|---|
| An exact match first, then any letter case | `TpC` still sells `TPC` until someone defines `TpC`. |
| Only an exact match | Safe, but rejects `spy` and lower-cased files, which have one meaning. |
| **An exact match, or all lower case where one symbol has those letters** | Chosen. |

Retired symbols count toward the ambiguity. Otherwise replacing `TPC` with `TpC` would move every order for
`tpc` to another instrument. The table keeps its one index by upper-cased name and filters each chain, so its
bytes and its memory use are unchanged. The checker upper-cased symbols too, and would have passed the wrong trade.

## Decimal marks

| Option | Result |
|---|---|
| Reject every number with three decimals | Rejects ordinary prices of USD/JPY. |
| Infer the file's locale and read `1.500` as 1500 | One stray cell would multiply a quantity by 1,000. |
| **Reject `1.500` if any cell of the input has a decimal comma** | Chosen. The order of the rows does not matter, since nothing is submitted before the last is read. |

A comma-separated file with `1.500` and no sign of another locale still read 1.5, until a
[later fix](bugs/csv-trades-unintended-order.md).

## Ignored columns

Removing `--ignore-column` would make every export with a `Desk` or `Trader` column unusable. So it stays, but
refuses every column that the reader knows and a list of the usual names of other order terms. That list cannot be
complete, which is why an unknown column is an error by default and no message mentions the option.
