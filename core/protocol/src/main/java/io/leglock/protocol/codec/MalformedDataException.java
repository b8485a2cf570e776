package io.leglock.protocol.codec;

/** Bytes from a socket or a disk do not match their format. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public MalformedDataException(String message) {
    super(message);
  }
}
