package io.leglock.operations;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Writes a file that is durable once it is closed. Another thread syncs it meanwhile, because one
 * sync of gigabytes would stall the logs on the same disk. The digest takes nearly as long as the
 * write, so it has another thread too.
 */
final class ExportOutputStream extends OutputStream {
  private static final int SYNC_INTERVAL_BYTES = 8 << 20;

  private final FileOutputStream file;
  private final MessageDigest digest;
  private CompletableFuture<?> runningSync = CompletableFuture.completedFuture(true);
  private long unsyncedBytes;

  ExportOutputStream(Path path, MessageDigest digest) throws IOException {
    this.digest = digest;
    file = new FileOutputStream(path.toFile());
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    CompletableFuture<Void> digestUpdate =
        CompletableFuture.runAsync(() -> digest.update(bytes, offset, length));
    file.write(bytes, offset, length);
    digestUpdate.join();
    unsyncedBytes += length;
    if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
      startSync();
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      startSync();
      awaitSync();
    }
  }

  private void startSync() throws IOException {
    awaitSync();
    unsyncedBytes = 0;
    runningSync =
        CompletableFuture.runAsync(
            () -> {
              try {
                file.getChannel().force(false);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private void awaitSync() throws IOException {
    try {
      runningSync.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e;
    }
  }
}
