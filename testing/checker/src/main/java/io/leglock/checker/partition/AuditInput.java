package io.leglock.checker.partition;

import java.io.IOException;

/** A ledger, a history, or a part of one. An audit that needs several passes reads it in each. */
public interface AuditInput {
  void readInto(Partitioner partitioner) throws IOException;
}
