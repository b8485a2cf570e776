package io.leglock.transport;

import io.leglock.protocol.codec.MalformedDataException;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A peer broke the wire protocol. Only its connection closes. */
final class LinkException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final LinkError error;

  LinkException(LinkError error, String detail) {
    super(detail, null, false, false);
    this.error = error;
  }

  /** Returns the error behind an exception of a channel, or null if the connection just broke. */
  static @Nullable LinkException classifyFailure(Throwable exception) {
    Throwable cause =
        exception instanceof DecoderException && exception.getCause() != null
            ? exception.getCause()
            : exception;
    if (cause instanceof LinkException known) {
      return known;
    } else if (cause instanceof MalformedDataException) {
      return new LinkException(LinkError.MALFORMED_FRAME, String.valueOf(cause.getMessage()));
    } else if (cause instanceof SSLException) {
      return new LinkException(LinkError.TLS_FAILURE, TlsErrors.describeFailure(cause));
    }
    return cause instanceof IOException
        ? null
        : new LinkException(LinkError.UNEXPECTED_EXCEPTION, exception.toString());
  }

  String getDetail() {
    return String.valueOf(getMessage());
  }

  LinkError getError() {
    return error;
  }
}
