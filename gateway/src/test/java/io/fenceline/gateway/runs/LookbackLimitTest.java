package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowEnvironment;
import io.fenceline.flow.FlowSource;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.DatasetStatistics;
import io.fenceline.rpc.gate.SchedulerRequest.ClusterLoad;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LookbackLimitTest {
  private static final int LAST_WINDOW = 1_000;
  private static final long END_TIME = LAST_WINDOW * Times.SECOND;

  /** 2^20 rows a second, which take 40 MiB with one column. */
  private static final DatasetInfo TRADES =
      new DatasetInfo(
          "trades",
          ContentHash.of("trades"),
          0,
          Schema.of(new Schema.Column("price", ColumnType.FLOAT64)),
          END_TIME,
          true,
          ContentHash.ZERO,
          new DatasetStatistics((long) LAST_WINDOW << 20, 0, END_TIME, 0, END_TIME, 100, 0),
          null);

  @Test
  void refusesALookbackAboveTheLimitWithBothFigures() {
    assertThatThrownBy(() -> checkFlow("", "latest(trades.price, 1d)"))
        .hasMessageContainingAll("40000 MiB", "1024 MiB");
  }

  @Test
  void countsOnlyTheRowsInsideTheLookback() {
    assertThatNoException().isThrownBy(() -> checkFlow("", "lag(last(trades.price), 24)"));
    assertThatThrownBy(() -> checkFlow("", "lag(last(trades.price), 25)"))
        .hasMessageContaining("1024 MiB");
  }

  @Test
  void acceptsAnInputWithSelectedKeys() {
    assertThatNoException().isThrownBy(() -> checkFlow("keys [\"A\"]", "latest(trades.price, 1d)"));
  }

  private static void checkFlow(String keys, String output) {
    var source = FlowSource.of("input trades %s\nbar 1s\noutput x = %s".formatted(keys, output));
    var compiled = FlowCompiler.compile(source, Map.of(), new TradesEnvironment());
    LookbackLimit.checkLookback(
        new BoundFlow(
            compiled.definition(),
            compiled.plan(),
            Map.of("trades", TRADES),
            100,
            List.of(TRADES),
            List.of()),
        LAST_WINDOW,
        () -> new ClusterLoad(1, 1, 0, 0, 0, 1L << 30, Map.of()));
  }

  private static final class TradesEnvironment implements FlowEnvironment {
    @Override
    public Optional<DatasetBinding> findDataset(String name) {
      return Optional.of(new DatasetBinding(TRADES.datasetId(), TRADES.schema()));
    }

    @Override
    public Optional<Calendar> findCalendar(String name) {
      return Optional.empty();
    }
  }
}
