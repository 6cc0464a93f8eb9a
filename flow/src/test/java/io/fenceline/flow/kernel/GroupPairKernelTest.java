package io.fenceline.flow.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GroupPairKernelTest {
  @Test
  void keepsTheCodesOfTheLookbackAndForgetsOlderOnes() {
    var kernel = new GroupPairKernel();
    double[] codes = new double[1_000];
    double[] result = new double[2];

    for (int step = 0; step < codes.length; step++) {
      int revisedBar = Math.max(0, step - 5);
      kernel.apply(new double[][] {{step, revisedBar}, {7, 7}}, result, 2);
      kernel.expireCodes(step, 5);
      codes[step] = result[0];

      assertThat(result[1]).isEqualTo(codes[revisedBar]);
      assertThat(kernel.getCodeCount()).isLessThan(25);
    }
    assertThat(codes).doesNotHaveDuplicates();
  }
}
