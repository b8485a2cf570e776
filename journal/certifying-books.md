# Certifying a venue's books

## Problem

A trial passed 5 of 10 broken venues, and a certified venue refused every named instrument. The certifier sent
only BUY legs of `S0000`, numbered from 0, and read a lock's state from the participant, never from the books.

## Design

The wire shows a book only through votes. `BookChecks` therefore locks a whole book, waits 3 s or restarts the
venue, and requires a refusal of half the book, and a yes vote after the releases.

| Option | Result |
|---|---|
| Require only that RELEASE returns lots after a restart | Not built: it passes a book that restores nothing and adds lots on each release. |
| Require a steady depth, locked lots included | Chosen. It failed the example venue, which restored locks outside its books and offered 4,768 of 9,536 locked lots again. |
| Require an empty book after `execute` | Not built: makers may replace lots at once, so an `execute` that releases is invisible. One that does nothing shows as `LIQUIDITY_LOCKED`. |

## Runs

`DefectiveVenue` has nine defects, and each failed its check in the first run. One guess was wrong: a venue that
numbers fills by list index never votes, because the SDK halts when it encodes the lock. That test now expects the
exit. The simulator passed all 23 checks in 36 s on a shared host.
