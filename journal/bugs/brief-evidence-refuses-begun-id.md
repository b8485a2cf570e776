# A begun ID was refused with no outage

- **Found by:** reading each path to a refusal without a lookup, after audits on starved cores had reported `RESUBMISSION_REFUSED`. The records of those runs are gone, so which path they took is unknown.
- **Causes:** Each made a slow or briefly leaderless cluster look like an outage at the start deadline (rule C2).

  | Path | Fix |
  |---|---|
  | One answer without a leader ended a request that was near or past its deadline. A leader gives that answer during a handover, and to ask for a token again. | Such answers must span 500 ms |
  | That evidence outlasted later answers that named a leader | They clear it |
  | Repeated failed dials of dead gateways added up to the number of candidates, while a live one was still accepting | A pending dial must have failed before, or be 5 s old |
  | A gateway that had answered the first of two Hellos counted as silent | The same |
  | A stall of the client or gateway itself counted as its peers' silence | Silence is counted in running time |

- **Paths that stay, as documented:** a full client or HTTP gateway, a gateway without a lease whose token lacks the account, 5 s of silence of every connection, and an outage.
  A failed dial counts until that peer answers, so the end of an outage is seen one handshake late. The leader refuses only IDs that its log lacks.
- **Cost:** With a start timeout under 500 ms, a refusal in an outage takes 500 ms.
- **Test:** `BegunIdTest`, of which eight cases of nine fail without the fixes. The ninth checks that a real outage still refuses.
