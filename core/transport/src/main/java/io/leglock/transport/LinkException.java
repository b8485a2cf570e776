package io.leglock.transport;

/** A peer broke the wire protocol. Only its connection closes. */
final class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final LinkError error;

  LinkException(LinkError error, String detail) {
    super(detail, null, false, false);
    this.error = error;
  }

  LinkError getError() {
    return error;
  }
}
