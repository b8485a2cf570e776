# Reading the terms of a FIX order

## A tag is accepted by the code that consumes it

One table used to allow every tag that some code read, wherever it stood. QuickFIX/J adds a user-defined tag to the
entry of the preceding repeating group, so MaxNetCost(20010) after a Parties entry was allowed and never read.

Now reading a tag marks it as consumed, and the table holds only tags that change nothing. A term that the reader misses
is left over and rejects the order. IgnoredTags is an allow-list too: user-defined tags other than the gateway's own. A
deny-list of dangerous standard tags was the alternative, but even SecurityDesc(107) names the instrument at some
exchanges, and an omission from such a list trades the wrong thing.

## Field order within a leg

Turning off the parser's order check has a side effect: a repeated tag silently replaces the first one. That was already
so for the header and for user-defined tags. The gateway compares the text with the parsed fields and rejects any loss.

The parser also needs LegSymbol first. The first attempt took whichever tag followed NoLegs as the delimiter. The test that
moves every tag to every position showed that it swapped the symbols of two legs in a malformed message. The gateway now
reorders only if the same tags precede LegSymbol in every leg. Lists keep the standard's rule that ClOrdID comes first.

## A net price without leg prices

A venue needs a limit for each leg. These options were compared by reasoning, not measured:

| Limit of a leg | Problem |
|---|---|
| The reference price plus a margin, or the edge of the collar | A resubmission after a price change has other legs and gets CONFLICT. A stale reference aborts a spread whose net price is available. |
| The same, ignoring those limits when two groups are compared | The stored group does not say which limits were derived, so a different order could pass as a repeat. |
| A new kind of leg without a limit | It changes the wire format, the ledgers and every venue adapter. |
| **The widest limit that the instrument allows** | The collar and the notional limit would refuse it. |

The last is a constant within the range that every component already handles, so it is exact and cannot overflow. In a
group with `maxNetCost`, the leader treats it as no limit. It checks the notional at the reference price first, and the
notional, the collar and the net cost on the fills, all of which it has before it decides. Two such legs have the same
terms even if the tick size changed between them.

The costs: a collar breach aborts the group instead of refusing it, and JSON shows the widest limit as `limitPrice`. A
numbered sell at 0.01 is that limit, so with `maxNetCost` its collar also moves from the limit to the fills.

## Side 2

Selling a spread reverses its legs, and Price is then the least that the seller accepts. A short-sale LegSide has no
reverse and suggests that the sender listed the final sides, so it is rejected. Side C stays rejected, because the sign
of its price is ambiguous.
