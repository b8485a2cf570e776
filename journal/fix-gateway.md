# The FIX gateway's transport and state

## QuickFIX/J's session over Netty sockets

Reading `Session.java` of QuickFIX/J 2.3.1 showed why authenticating in the usual `fromAdmin` callback is not enough:

- `nextLogon` applies ResetSeqNumFlag before it calls `fromAdmin`. A logon with a wrong password would erase the stored
  reports of a disconnected session.
- Messages behind a sequence gap are queued without a limit.
- Its log events quote whole messages, including Password(554).

So the gateway keeps the library's session layer, parser and dictionary, and feeds them from Netty. A connection is
authenticated before it reaches a session, frames and queues have limits, and TLS uses the node's PEM files. The stock
acceptor was not timed against it.

## No session state on disk

A file store would keep sequence numbers across a restart, but without an fsync for each message it can be behind after
a power loss, and it does not help an initiator that moves to another gateway. The cluster already stores every outcome
under its ListID, so recovery is a resend and ExecIDs are derived from the outcome. The costs are a sequence reset after
a gateway restart, and synthetic ClOrdIDs in status replies for old lists.

## Rejecting a resent list

NOT_FOUND is not final: a resend can overtake the original that waits in another gateway's socket buffer. An immediate
reject would make the trader hedge again while the original executes. The gateway instead reads again once every earlier
copy is too old to start. `FixEndToEndTest.doesNotRejectResendThatOvertakesOriginal` has that order of events.

## Heartbeats

Release 0.1.0 sent none and never dropped a silent peer. The wrong guess was that the session reads HeartBtInt from the
Logon. It only echoes it, and without `setHeartBeatInterval` its timers return at once.

## TLS with a stock initiator

Eight QuickFIX/J 2.3.1 initiators with default protocols, logged on after 5 s:

| Gateway | MINA 2.1.4, which QuickFIX/J brings | MINA 2.1.13 |
|---|---|---|
| TLS 1.3 | 0 | 8 |
| TLS 1.3, with a session timeout too long for a ticket | 0 | 8 |
| TLS 1.2 | 8 | 8 |

The session ticket was a wrong guess, and the defect in MINA was not located. Updating MINA here would fix only this
project's test, and serving only TLS 1.2 would break clients that require 1.3. So the gateway reads the ClientHello and
selects 1.2 where it is offered.

The first version looked only for one ECDHE suite with AES-GCM. That broke clients which list such a suite but cannot
finish TLS 1.2: those that allow only 1.3, that offer only RSA suites for an EC certificate, or that offer only X25519. The
selector now needs 1.2 in `supported_versions`, both key types and the three NIST curves.

## Resends

QuickFIX/J parses and formats every stored message in one call, which held an event loop for 400 ms with a full store.
Another thread would hold the session's lock for as long, and replies on the event loop need it. `SessionOutput` now
inserts the two header fields into the stored text, 32 KiB in each step, and only while the socket is writable.

## Drop copy

Copying the reports of this gateway's sessions would miss other gateways, HTTP and the Java client, and lose reports in a
restart. The drop copy reads the outcome feed instead. The costs are up to 100 ms of polling delay and no ClOrdID. Its cursor
is in Text(58), because a stock initiator rejects a user-defined tag.
