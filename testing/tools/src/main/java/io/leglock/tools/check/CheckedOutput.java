package io.leglock.tools.check;

import java.io.BufferedWriter;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import picocli.CommandLine.Model.CommandSpec;

/** Standard output that throws on a full disk or a closed pipe, which PrintWriter would ignore. */
final class CheckedOutput extends Writer {
  private final PrintWriter out;

  private CheckedOutput(PrintWriter out) {
    this.out = out;
  }

  static Writer open(CommandSpec spec) {
    return new BufferedWriter(new CheckedOutput(spec.commandLine().getOut()), 1 << 16);
  }

  /** For large writes of encoded text, which it does not buffer. */
  static OutputStream openBytes() {
    return new FilterOutputStream(System.out) {
      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        System.out.write(bytes, offset, count);
        requireSuccess(System.out.checkError());
      }
    };
  }

  private static void requireSuccess(boolean hasError) throws IOException {
    if (hasError) {
      throw new IOException("cannot write to standard output");
    }
  }

  @Override
  public void write(char[] characters, int offset, int count) throws IOException {
    out.write(characters, offset, count);
    flush();
  }

  @Override
  public void flush() throws IOException {
    // By default the writer wraps System.out, which keeps its own error flag.
    requireSuccess(out.checkError() || System.out.checkError());
  }

  @Override
  public void close() throws IOException {
    flush();
  }
}
