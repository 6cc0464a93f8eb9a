package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.KeyOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StringTableMergerTest {
  /** Short strings of two letters often have equal bytes with different boundaries. */
  @Test
  void mergesTablesWhoseStringsArePrefixesOfEachOther() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 2_000; round++) {
      List<String> strings =
          Stream.generate(() -> generateString(random))
              .limit(random.nextInt(40))
              .distinct()
              .sorted(KeyOrder::compare)
              .toList();
      int omissionBound = random.nextInt(1, 12);
      List<String> left = strings.stream().filter(_ -> random.nextInt(omissionBound) > 0).toList();
      List<String> right = strings.stream().filter(_ -> random.nextInt(12) > 0).toList();
      int[] leftIndexes = new int[left.size()];
      int[] rightIndexes = new int[right.size()];

      StringTable merged =
          StringTable.encode(left.toArray(String[]::new))
              .mergeSorted(
                  StringTable.encode(right.toArray(String[]::new)), leftIndexes, rightIndexes);

      assertThat(List.of(merged.toArray()))
          .isEqualTo(
              strings.stream()
                  .filter(each -> left.contains(each) || right.contains(each))
                  .toList());
      assertThat(Arrays.stream(leftIndexes).mapToObj(merged::getString).toList()).isEqualTo(left);
      assertThat(Arrays.stream(rightIndexes).mapToObj(merged::getString).toList()).isEqualTo(right);
    }
  }

  private static String generateString(SplittableRandom random) {
    return random
        .ints(random.nextInt(5), 0, 2)
        .mapToObj(index -> List.of("a", "Å").get(index))
        .collect(Collectors.joining());
  }
}
