# Tags, and the amounts of an abort

## The problem

An index-arbitrage strategy spent 14 of its 31 submissions guessing a size or a net limit that would fill, and each guess locked
liquidity. It also had no field for its own reference, except the ID.

## Where the tag is stored

| Option | Result |
|---|---|
| A field of `Group`, compared like a term | Rejected on paper. A retry whose tag has a timestamp, or an operator's resubmission without the tag, would get `CONFLICT` and never learn whether the ID traded. It also breaks the promise that only the legs and the net limit conflict. |
| A field of `Group`, not compared | Rejected on paper. `SUBMIT_REPLY` has only the outcome, so a client would show its own tag where a status read shows the first. It also changes `GroupView`, which the leader copies into each row. |
| In `OrderDetails`, with the ClOrdIDs | Chosen. Those bytes already pass through BEGIN, snapshots, the archive, replies, the feed and backups, so none of that code changed. The first submission's tag wins, as its ClOrdIDs do. |

`SubmitView` decoded `OrderDetails` into objects, which only FIX paid for. `OrderDetailsView` leaves the tag in the receive buffer.

`LoadedShard` at 150 groups/ms, four alternating runs each, with a tag of about 28 characters on every group, at a load average near 100:

| For each group | No tag | Tag |
|---|---|---|
| Bytes that the leader allocates | 168 to 170 | 199 to 203 |
| Bytes that a follower allocates | 207 to 214 | 271 |
| The leader's CPU time | 10.8 to 13.1 µs | 12.5 to 13.9 µs |

The leader's extra bytes are about the tag's size, as expected of the copy of the log entry. The CPU times overlap, and the machine was too
loaded to show a small difference. A group without a tag has the same bytes as before in every format, and costs one test of a flag.

A tag is printable ASCII, like an ID. FIX fields are Latin-1 and end at a control character, so any wider set needs an escape in one interface.
The decoder enforces that too, so no stored tag can break a report.

## The amounts

The venue states lots, and the leader logs a decimal, so an outcome stays readable without the markets. The leader drops a count that is negative, covers the leg, or comes
with another code or another venue's leg. The quantity is the free lots for both codes. The resting lots would tell a
`LIQUIDITY_LOCKED` group only that its own size exists.

A net cost multiplies three units, and can exceed the 18 digits of `writeDecimal`, which would have thrown on the leader. So an amount has a
`BigInteger`. JSON calls it `quotedNetCost`, because programs take a `netCost` as proof of a trade.

## FIX

A stock engine rejects a report with a user-defined field that its dictionary lacks. Such a field for the amounts would have broken every existing
session at its first abort, and one for the tag would have broken a drop copy once any strategy of the firm sent a tag. So the amounts end
Text(58), and the tag returns in ClOrdLinkID(583). It cannot also arrive there: 0.4.0 accepts any 583, with a different value on each order.

## CSV

Two checks knew only ignored columns as free text. With `tag` as the first column, a leg whose tag starts with `#` would have been skipped as a comment. With `tag` as the last,
the price `99,7500` would have been read as 99 with the tag 7500. Both now apply to `tag` (`CsvColumn.acceptsAnyText`).

## Not done

A ListStatus has no tag, since FIX 4.4 gives it no such field. Venues never get the tag, so a group rebuilt from ledgers lacks it. An abort reports one short leg, and not all.
