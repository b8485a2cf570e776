package io.leglock.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The replacement of consecutive runs of {@code runSet} by one. Its first step creates a file. */
final class RunMerge implements Closeable {
  final RunSet runSet;
  final List<IndexRun> inputs;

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

  /** Writes a part of the output. After the last part, the output replaces the inputs. */
  void writeStep(DeletedFiles deletedFiles) throws IOException {
    if (writer == null) {
      writer = createWriter();
    }
    writer.writeStep();
    if (writer.isComplete()) {
      runSet.replaceRuns(inputs, writer.publishRun(runSet.cache));
      for (IndexRun input : inputs) {
        input.close();
        deletedFiles.deleteFile(input.getPath());
      }
    }
  }

  boolean hasDamagedInput() {
    return inputs.stream().anyMatch(IndexRun::isDamaged);
  }

  boolean spansGap() {
    return IntStream.range(1, inputs.size())
        .anyMatch(
            index ->
                inputs.get(index).getFooter().firstPosition()
                    != inputs.get(index - 1).getFooter().prefix().groupCount());
  }

  boolean isComplete() {
    return writer != null && writer.isComplete();
  }

  /** Deletes an incomplete output at once, because the disk may be nearly full. */
  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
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
