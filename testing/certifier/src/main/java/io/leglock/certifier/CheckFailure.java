package io.leglock.certifier;

/** The venue broke a rule, or did not answer. */
final class CheckFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CheckFailure(String expected, Object actual) {
    super("expected " + expected + ", but got " + actual);
  }

  static void requireTrue(boolean condition, String expected, Object actual) {
    if (!condition) {
      throw new CheckFailure(expected, actual);
    }
  }
}
