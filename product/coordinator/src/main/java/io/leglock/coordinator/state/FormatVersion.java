package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;

/** The version number that starts a stored structure, and the oldest that is still read. */
record FormatVersion(String formatName, int oldestVersion, int version) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.writeInt(version);
  }

  /** Returns the stored version. */
  int verify(Decoder in) {
    int storedVersion = in.readInt();
    if (storedVersion < oldestVersion || storedVersion > version) {
      throw new MalformedDataException(
          formatName
              + " has format version "
              + storedVersion
              + ": expected "
              + (oldestVersion < version ? oldestVersion + " to " : "")
              + version);
    }
    return storedVersion;
  }
}
