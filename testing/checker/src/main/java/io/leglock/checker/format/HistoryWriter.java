package io.leglock.checker.format;

import io.leglock.checker.model.Request;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Writes a binary client history from one thread. A file that was not closed fails the audit. */
public final class HistoryWriter implements Closeable {
  private static final int BLOCK_BYTES = 1 << 16;
  private static final int MAX_PREFIX_BYTES = 10;
  private static final int MAX_PENDING_BLOCK_COUNT = 256;

  /**
   * Unsynced, a history is written back in one burst of gigabytes, which stalls every log on the
   * same disk. See journal/long-run.md.
   */
  private static final int BLOCKS_PER_SYNC = 16;

  private final FileOutputStream stream;
  private final BlockOutput output;
  private final ByteWriter record = new ByteWriter();
  private final RequestEncoder encoder = new RequestEncoder(record);
  private final Queue<CompletableFuture<Void>> pendingWrites = new ArrayDeque<>();
  private CompletableFuture<Void> lastWrite = CompletableFuture.allOf();
  private ByteWriter block = new ByteWriter(BLOCK_BYTES);
  private long writtenBlockCount;

  public HistoryWriter(Path file) throws IOException {
    stream = new FileOutputStream(file.toFile());
    output = new BlockOutput(stream);
  }

  public void writeRequest(Request request) {
    record.clear();
    RecordCodec.writeRequest(request, record);
    endRequest();
  }

  /** Returns the encoder of the next request, which {@link #endRequest} adds to the file. */
  public RequestEncoder beginRequest() {
    record.clear();
    return encoder;
  }

  public void endRequest() {
    if (block.getLength() > 0
        && block.getLength() + MAX_PREFIX_BYTES + record.getLength() > BLOCK_BYTES) {
      submitBlock();
    }
    block.putSlice(record.getBytes(), 0, record.getLength());
  }

  @Override
  public void close() throws IOException {
    try (stream) {
      submitBlock();
      lastWrite.join();
      output.finishStream();
    } catch (CompletionException e) {
      throw new IOException("cannot write the history: " + e.getCause(), e);
    }
  }

  /** A write can block for tens of milliseconds, which would distort the load's schedule. */
  private void submitBlock() {
    ByteWriter fullBlock = block;
    block = new ByteWriter(BLOCK_BYTES);
    lastWrite = lastWrite.thenRunAsync(() -> writeBlock(fullBlock));
    pendingWrites.add(lastWrite);
    if (pendingWrites.size() > MAX_PENDING_BLOCK_COUNT) {
      pendingWrites.remove().join();
    }
  }

  private void writeBlock(ByteWriter fullBlock) {
    try {
      output.writeBlock(fullBlock);
      if (++writtenBlockCount % BLOCKS_PER_SYNC == 0) {
        stream.getChannel().force(false);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
