package io.leglock.protocol.group;

/** A group or one of its fields is invalid. The message names the field and the value. */
public final class InvalidGroupException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public InvalidGroupException(String message) {
    super(message);
  }

  /** Returns this error with its field name prefixed by {@code legs[legIndex]}. */
  public InvalidGroupException withLegIndex(int legIndex) {
    return new InvalidGroupException("legs[" + legIndex + "]." + getMessage());
  }
}
