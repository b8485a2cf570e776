package io.leglock.checker.model;

/** Receives requests and ledger events, in any order, from one thread. */
public interface RecordSink {
  void addRequest(Request request);

  void addEvent(VenueEvent event);

  void addLedgerSize(LedgerSize size);
}
