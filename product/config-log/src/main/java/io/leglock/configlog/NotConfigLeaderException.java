package io.leglock.configlog;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.message.client.ErrorCode;

/** The node is no member of the config log, or knows another leader. */
final class NotConfigLeaderException extends RequestFailedException {
  private static final long serialVersionUID = 1L;

  NotConfigLeaderException(String detail) {
    super(ErrorCode.NO_QUORUM, detail);
  }
}
