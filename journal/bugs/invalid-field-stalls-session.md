# One unparsable FIX message stalled its session

- **Found by:** a model that tested the FIX gateway.
- **Symptom:** after a list with EncodedText(355) but no EncodedTextLen(354), no later message got a reply.
- **Cause:** every parse error counted as damage in transit. The resent copy failed in the same way, so the gap never closed.
- **Fix:** if the checksum is right, `UnparsableMessage` takes the message's place in the engine. It consumes the sequence number in
  order, and gets a Reject with the parser's reason.
- **Cost:** none.
- **Test:** `FixSessionTest.rejectsIntactMessageWithUnparsableField`.
