package io.leglock.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replacement of consecutive runs of {@code runSet} by one. Its first step creates a file. */
final class RunMerge implements Closeable {
  final RunSet runSet;
  final List<IndexRun> inputs;

  private final DeletedFiles deletedInputs = new DeletedFiles();
  private @Nullable RunWriter writer;

  RunMerge(RunSet runSet, List<IndexRun> inputs) {
    this.runSet = runSet;
    this.inputs = inputs;
  }

  long countRemainingEntries() {
    return writer == null
        ? inputs.stream().mapToLong(IndexRun::getEntryCount).sum()
        : writer.getRemainingEntryCount();
  }

  /** Writes a part of the output or, once that has replaced the inputs, frees a part of them. */
  void runStep() throws IOException {
    if (writer == null) {
      writer = createWriter();
    }
    if (!writer.isComplete()) {
      writer.writeStep();
      if (writer.isComplete()) {
        replaceInputs(writer);
      }
    }
    deletedInputs.freeStep();
  }

  boolean isComplete() {
    return writer != null && writer.isComplete() && deletedInputs.isEmpty();
  }

  /** Deletes an incomplete output. */
  @Override
  public void close() throws IOException {
    try (deletedInputs) {
      if (writer != null) {
        writer.close();
      }
    }
  }

  private void replaceInputs(RunWriter output) throws IOException {
    runSet.publishRun(output, inputs);
    for (IndexRun input : inputs) {
      input.close();
      deletedInputs.deleteFile(input.getPath());
    }
  }

  private RunWriter createWriter() throws IOException {
    IndexRun.Footer first = inputs.get(0).getFooter();
    IndexRun.Footer footer =
        new IndexRun.Footer(
            Math.toIntExact(countRemainingEntries()),
            first.keyMultiplier(),
            first.firstPosition(),
            inputs.get(inputs.size() - 1).getFooter().prefix());
    return runSet.createWriter(footer, inputs.stream().map(IndexRun::openCursor).toList());
  }
}
