package io.leglock.checker.model;

/** The number of lines that an export declares for the ledger of one venue. */
public record LedgerSize(int venue, long lineCount) {}
