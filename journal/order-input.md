# Input that the product does not understand

Release 0.1.0 ignored unknown CSV columns and all but five FIX tags. A row with `SecType=OPT,Strike=105` sold the stock at
the option's price, a stop order traded at once, and a row commented out with `#` traded again under the ID `#pair-1`.

## Columns and tags

| Option | Result |
|---|---|
| Extend the list of rejected names | Not built. NewOrderList has over 200 tags, and a broker can name a column anything. |
| Accept only what is read | Not built. It rejects `OrderType=LMT`, a note, and the HandlInst and Parties that order systems add. |
| One table of what is read, fixed or inert, with names that the user adds | Chosen: `CsvColumn` and `OrderTags`. |

An empty cell in an unknown column is accepted, so a template with unused option columns works. Ignored tags are named in
the Logon and not in the cluster's config: one firm's harmless tag is another's instruction.

`#` has three meanings at the start of a row: a comment, a formula error (`#REF!`) and a value (`#1` in a note). Skipping
the last two would drop one leg and trade the rest, so they are errors.

## A changed copy of a filled list

The gateway answered CONFLICT by rejecting each ClOrdID with CumQty 0, although those orders had filled. The same happened
if the copy was invalid. The FIX convention for a duplicate, ExecType 8 with the order's current status, needs to know which
stored leg a ClOrdID means, and another gateway does not. So the gateway reads the stored group and sends its ListStatus.

## A rejected Logon with a reset

QuickFIX/J resets before it checks SendingTime and PossDupFlag. Repeating those checks would miss the next one, and rolling
back the store would not undo the eviction of another session. The Logon now runs on a temporary engine first.

The first regression test passed on the old code: after the reset, the stock initiator resent its list and got the fills
again as a repeated outcome. The test now requires the original messages, with PossDupFlag and without PossResend.

## JVM output

Flags move the JVM's warnings to stderr. Swapping descriptors in the launcher was not built: the JVM's own stderr lines
would then be on stdout. The flags cannot move a crash banner, or a warning about an invalid `-Xlog` in
`JAVA_TOOL_OPTIONS`, which the JVM parses before them.
