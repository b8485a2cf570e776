package io.leglock.transport;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Describes TLS failures. The JDK and Netty give the reason only in the root cause. */
public final class TlsErrors {
  private TlsErrors() {}

  public static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describeFailure(cause);
    }
    if (failure instanceof CertificateExpiredException
        || failure instanceof CertificateNotYetValidException) {
      return "the certificate (%s) is not valid at this host's time %s: correct the clock, or run `leglock cluster renew`"
          .formatted(failure.getMessage(), Instant.now().truncatedTo(ChronoUnit.SECONDS));
    }
    // A failed validation of the chain throws a subclass, and a failed identity check this class.
    if (failure.getClass() == CertificateException.class) {
      return "the certificate names another host or process, so run `leglock cluster renew` if the process has moved: "
          + failure.getMessage();
    }
    return "check that both sides use TLS with this cluster's current keys and CAs: "
        + failure.getMessage();
  }
}
