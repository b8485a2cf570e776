package io.leglock.venue.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PriceLevelsTest {
  private static final int SIDE = 2;
  private static final int LEVEL = 1;

  @Property(seed = "3", tries = 100)
  void locksTakeTheOldestFreeLotsAndReleasedLotsKeepTheirPriority(@ForAll long seed) {
    Random random = new Random(seed);
    PriceLevels levels = new PriceLevels(2);
    levels.setCapacity(SIDE + 1);
    TreeSet<Integer> freeSequences = new TreeSet<>();
    List<int[]> lockedSlices = new ArrayList<>();
    for (int postedLots = 10; postedLots <= 500; postedLots += 10) {
      levels.addFreeLots(SIDE, LEVEL, 10);
      IntStream.range(postedLots - 10, postedLots).forEach(freeSequences::add);
      Slices slices = new Slices();
      levels.lockSlices(SIDE, LEVEL, random.nextInt(freeSequences.size() + 1), slices);
      for (int sliceIndex = 0; sliceIndex < slices.getCount(); sliceIndex++) {
        int[] slice = {slices.getFirstSequence(sliceIndex), slices.getLots(sliceIndex)};
        lockedSlices.add(slice);
        for (int index = 0; index < slice[1]; index++) {
          assertThat(slice[0] + index).isEqualTo(freeSequences.pollFirst());
        }
      }
      while (!lockedSlices.isEmpty() && random.nextInt(3) > 0) {
        int[] slice = lockedSlices.remove(random.nextInt(lockedSlices.size()));
        levels.unlockSlice(SIDE, LEVEL, slice[0], slice[1]);
        IntStream.range(slice[0], slice[0] + slice[1]).forEach(freeSequences::add);
      }
      assertThat(levels.getFreeLots(SIDE, LEVEL)).isEqualTo(freeSequences.size());
      assertThat(levels.getRestingLots(SIDE, LEVEL)).isEqualTo(postedLots);
    }
  }
}
