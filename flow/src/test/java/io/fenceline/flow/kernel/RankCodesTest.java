package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RankCodesTest {
  @Test
  void decodesTheExactRanksOfRowsOfAnySize() {
    var kernel = new RankKernel();
    var codes = new RankCodes();
    for (int memberCount : new int[] {3, 200_003, 32_767, 32_768, 7}) {
      double[] ranks = new double[Lanes.padLength(memberCount + 1)];
      kernel.computeRanks(0, memberCount, ranks, memberCount);
      kernel.averageRanks(0, memberCount, ranks, 1, 3);
      Arrays.fill(ranks, memberCount, ranks.length, Double.NaN);

      codes.encodeRanks(ranks, memberCount);

      assertThat(IntStream.range(0, ranks.length).mapToDouble(codes::decodeRank).toArray())
          .isEqualTo(ranks);
      assertThat(codes.decodeRank(ranks.length)).isNaN();
      double[] widerRow = new double[ranks.length + 1];
      codes.decodeRanks(widerRow);
      assertThat(Arrays.copyOf(widerRow, ranks.length)).isEqualTo(ranks);
      assertThat(widerRow[ranks.length]).isNaN();
    }
  }
}
