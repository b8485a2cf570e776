package io.leglock.coordinator.leader;

import io.leglock.protocol.message.client.ErrorCode;

/**
 * Why a group was not started.
 *
 * @param cause a metric label, which tells apart the checks that share a {@code code}
 */
record Refusal(ErrorCode code, String detail, String cause) {
  Refusal(ErrorCode code, String detail) {
    this(code, detail, code.name());
  }
}
