# Three bugs of credit limits that change or age

No release had any of them.

## A limit that was lowered in `cluster.yaml`

- **Found by** lowering `maxNotional` from 300,000 to 150,000 with `cluster apply`, on real processes. The account then committed 156,015.
- **Cause.** Only `credit set` wrote `loweredAt`, which voids the transfers between shards. After an edit, a shard kept what it had received
  under the higher limit. A limit that was deleted and pasted in again likewise kept its `since`, and so its old transfers.
- **Fix.** `cluster apply` refuses a change of `creditLimits`, as it does one of the markets. Deriving both times from the edit was the alternative,
  but the committed config would then differ from the operator's file, which would count as an outdated edit.
- **Test.** `CreditEndToEndTest`.

## No new counter after the 200,000th

- **Found by** reading. From about 17,000 counters a day, such as 3,000 accounts with limits in six currencies, a shard reaches its bound within 12 dates.
- **Cause.** Only a 13th date pruned the oldest, and a new date needs a new counter, which the full table refused. So from the next midnight every limited
  account was refused, for good.
- **Fix.** The leader bounds only the counters of usable dates, and a table beyond the bound prunes its oldest date. That allows 40,000 counters a day.
- **Test.** `CreditLimitTest.prunesDatesThatAreNoLongerUsableAtTheCounterLimit`.

## No transfers after an account left a shared limit

- **Found by** replacing the accounts of a used limit, on real processes. Groups that fitted were refused with `OVERLOADED`.
- **Cause.** A report names a counter by its limit and an account, and a leader kept the first account that had used the counter. Once the limit no longer
  covered that account, peers ignored the reports, until the next date or leader.
- **Fix.** Each lookup under a new policy replaces the account.
- **Test.** `CreditLimitTest.transfersCreditAfterTheFirstAccountHasLeftASharedLimit`.
