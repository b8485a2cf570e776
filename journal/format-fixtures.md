# Fixed bytes for the formats

Wire and disk codes are enum ordinals, and the format tests were round trips. Swapping two constants, or two
fields in both an encoder and its decoder, would pass a round trip. `UpgradeEndToEndTest` saw only the values that
its one stored cluster happened to contain, and no message.

| Option | Verdict |
|---|---|
| An explicit code on each constant | It protects constants but not fields, and a code can still be edited. |
| A hand-built value for each type, compared with stored bytes | About 120 constructor calls. Swapping two record components of one type, with the codec, leaves those bytes unchanged. |
| Values generated from field names at test time | Renaming a field changes the bytes, so a rename looks like a format change. |
| **Stored bytes beside the decoded fields** | Chosen. A rename changes only the text column, and a swap fails. |

A throwaway generator wrote the first lines, with distinct values in each field and each optional field both
present and absent. Files, which decode to no single value, are written from fixed input and compared whole.

Three planted changes each failed one test: two `AbortCode` constants swapped, two fields of `VenueTiming`
swapped in the record and its codec, and a new command with no fixture.

The checker's JSON documents and its partial results have no fixture. A new enum is found only if a message or
command has a field of its type, so one that only a file stores must be added to `enum-codes.txt` by its author.
