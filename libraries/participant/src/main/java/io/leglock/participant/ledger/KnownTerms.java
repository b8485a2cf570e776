package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.session.TermStart;

/**
 * Tells in which term a venue's highest sequence number was assigned, with one ledger entry for
 * each term. A term that has only logged on does not count, since its loss loses no group.
 *
 * @param earlier the last term before {@code last} of which the venue knows a sequence number
 * @param last the term of the last logon
 */
public record KnownTerms(TermStart earlier, TermStart last) {
  public static final KnownTerms NONE = new KnownTerms(TermStart.NONE, TermStart.NONE);

  /** Returns the last term that assigned a number below the venue's {@code nextSequence}. */
  public TermStart findAssigningTerm(long nextSequence) {
    return nextSequence > last.sequence() ? last : earlier;
  }

  /** A restarted venue takes the logon of a deposed leader, which must not hide a later term. */
  public KnownTerms addLogon(TermStart start, long nextSequence) {
    TermStart assigning = findAssigningTerm(nextSequence);
    return start.equals(last) || start.isBefore(assigning)
        ? this
        : new KnownTerms(assigning, start);
  }

  void encode(Encoder out) {
    out.write(earlier).write(last);
  }

  static KnownTerms decode(Decoder in) {
    return new KnownTerms(TermStart.decode(in), TermStart.decode(in));
  }
}
