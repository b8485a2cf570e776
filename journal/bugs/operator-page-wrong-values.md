# The operator page showed five wrong values

Found by a model that tested the page in a browser. `OperatorPageTest` shows each with scripted responses.

| Symptom | Cause | Fix |
|---|---|---|
| The quantity 123456789012345679 ended in 680, and 0.0000005 was 5e-7 | JSON numbers were parsed as doubles | A quantity keeps its source text, in browsers whose `JSON.parse` provides it |
| A halt that another token had set again kept the first author for 20 s | The history was cached by account, even after a failure | It is read again when a `haltId` changes. That costs one read of the switches per refresh while any is on. |
| 250 refused groups/s appeared as 660 "Groups/s" | Each retry counts, and a node cannot tell which is a client's last | The column is "Attempts/s", and the chart says that it counts retries. The number is unchanged. |
| "Locks in doubt" was 0 while a venue with such locks was down | An unreachable venue counted as 0 | The total is unknown unless every venue answers |
| "Age of oldest" was 5 s for a lock of 30 s | The metric counts from the venue's restart | The page also uses the stored time at which each lock became overdue |
