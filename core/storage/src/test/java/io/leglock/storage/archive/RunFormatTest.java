package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RunFormatTest {
  private static final int BIT_COUNT = RunFormat.DATA_WORDS_PER_LINE * Long.SIZE;

  @Test
  void givesEveryErrorOfOneOrTwoBitsItsOwnCheckWord() {
    long[] line = new Random(1).longs(RunFormat.DATA_WORDS_PER_LINE).toArray();
    Set<Long> checkWords = new HashSet<>(Set.of(computeCheckWord(line)));
    for (int firstBit = 0; firstBit < BIT_COUNT; firstBit++) {
      for (int secondBit = 0; secondBit <= firstBit; secondBit++) {
        long[] damaged = line.clone();
        damaged[firstBit / Long.SIZE] ^= 1L << firstBit;
        damaged[secondBit / Long.SIZE] ^= secondBit == firstBit ? 0 : 1L << secondBit;
        checkWords.add(computeCheckWord(damaged));
      }
    }
    assertThat(checkWords.size()).isEqualTo(1 + BIT_COUNT * (BIT_COUNT + 1) / 2);
  }

  private static long computeCheckWord(long[] line) {
    long checkWord = RunFormat.startCheckWord(new IndexRun.Footer(1, 3, 0, ArchivePrefix.EMPTY), 0);
    for (long word : line) {
      checkWord = RunFormat.updateCheckWord(checkWord, word);
    }
    return checkWord;
  }
}
