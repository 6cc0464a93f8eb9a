package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A constant price with a 2-for-1 split on a day without a close, through a chain of flows. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SplitAdjustmentIT {
  private static final String ADJUSTED =
      """
      flow adjusted
      input prices
      input splits
      adjust price [prices.price] by splits.price
      bar 1d
      output close = ffill(last(prices.price), 5)
      output ret = close / lag(close, 1) - 1
      """;
  private static final String READER =
      """
      flow reader
      input "adjusted@1" as up
      input splits
      bar 1d
      output change = diff(last(up.close), 1)
      output total = ts_sum(last(up.ret), 2, min_count = 1)
      """;

  @Test
  void readerOfAnAdjustedPriceMustAdjustIt() {
    try (TestCluster cluster =
        TestCluster.builder().withoutFaults().coordinators(1).stores(1).workers(1).start()) {
      var pipelines = new Pipelines(cluster);
      pipelines.importRows(
          "prices",
          List.of(formatRow(1, 100), formatRow(2, 100), formatRow(3, 100), formatRow(5, 50)));
      pipelines.importRows("splits", List.of(formatRow(1, 1), formatRow(4, 2), formatRow(5, 1)));
      cluster.runCli("snapshot", "seal", "prices", "splits").requireOutput();

      pipelines.runFlow(ADJUSTED);
      assertThat(pipelines.readRows("adjusted@1"))
          .endsWith("A,100.0,0.0", "A,50.0,0.0", "A,50.0,0.0");

      pipelines.assertRefused(READER, "split as a price move", "column with 'adjust'");
      pipelines.runFlow(READER + "adjust price [up.close] by splits.price");
      assertThat(pipelines.readRows("reader@1")).containsOnly("A,0.0,0.0").hasSize(4);
    }
  }

  private static String formatRow(int day, int value) {
    return "A,2024-01-%1$02dT00:00Z,2024-01-%1$02dT00:00Z,%2$d".formatted(day, value);
  }
}
