# A resent list started with a TransactTime an hour ahead

- **Found by:** a model that followed leads from reading the code.
- **Symptom:** a PossResend list whose TransactTime(60) was local time, ahead of UTC, started whatever its age.
- **Cause:** only SendingTime(52) had an upper bound.
- **Fix:** every time from which the age counts has it. Such a list is only looked up.
- **Cost:** none.
- **Test:** `StartDeadlineTest.resentListWithAFutureTransactTimeDoesNotStart`.
