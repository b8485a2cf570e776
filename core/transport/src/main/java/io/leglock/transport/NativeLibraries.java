package io.leglock.transport;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.ArrayList;
import java.util.List;

/** Describes the native libraries that did not load, since Netty falls back without a message. */
public final class NativeLibraries {
  private static final String ADVICE =
      "It needs Linux on x86-64 or AArch64, and a java.io.tmpdir or io.netty.native.workdir that is not mounted noexec";

  private NativeLibraries() {}

  /** Returns one warning for each missing library that this process would use. */
  public static List<String> listWarnings(boolean usesTls) {
    List<String> warnings = new ArrayList<>();
    if (!Epoll.isAvailable()) {
      warnings.add(
          "the native epoll transport did not load (%s), so NIO disconnects from a peer that pauses for 600 ms. %s"
              .formatted(Epoll.unavailabilityCause(), ADVICE));
    }
    if (usesTls && !OpenSsl.isAvailable()) {
      warnings.add(
          "native TLS did not load (%s), so the JDK's slower TLS is used. %s"
              .formatted(OpenSsl.unavailabilityCause(), ADVICE));
    }
    return warnings;
  }
}
