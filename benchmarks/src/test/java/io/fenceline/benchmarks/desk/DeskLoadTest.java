package io.fenceline.benchmarks.desk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Market;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.core.Times;
import io.fenceline.flow.CompiledFlow;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

/** Checks that the desk benchmark's flows and data are what docs/performance.md states. */
class DeskLoadTest {
  private static final DeskData DATA =
      CommandLine.populateCommand(new DeskData(), "--instruments=200");
  private static final TestCatalog CATALOG =
      new TestCatalog(
          Stream.of(Table.values())
              .map(table -> new TestDataset(table.getDatasetName(), table.getSchema(), List.of()))
              .toList(),
          Map.of());

  private final FlowGenerator generator = new FlowGenerator(DATA, 1, 0);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "LIVE")
  void generatesRunsWithDistinctFlowIds(LoadClass loadClass) {
    assertThat(Stream.generate(() -> compileRun(generator.generateRun(loadClass))).limit(300))
        .extracting(Plan::getFlowId)
        .doesNotHaveDuplicates();
  }

  @Test
  void generatesStreamsWithDistinctFlowIds() {
    Stream<String> flows =
        Stream.generate(() ->
                List.of(
                    generator.generateWatchlist(),
                    generator.generateWideStream(),
                    generator.generateSessionStream("XNYS")))
            .limit(30)
            .flatMap(List::stream);

    assertThat(flows.map(CATALOG::compileFlow)).extracting(Plan::getFlowId).doesNotHaveDuplicates();
  }

  @Test
  void givesOverAThirdOfInteractiveRunsANewExpression() {
    long expressionCount =
        Stream.generate(() -> generator.generateRun(LoadClass.INTERACTIVE))
            .limit(720)
            .map(run ->
                run.flow().text().replaceAll("param serial_number.*", "") + run.params().get("n"))
            .distinct()
            .count();

    assertThat(expressionCount).isEqualTo(360);
  }

  @Test
  void delaysTwoPercentOfMinuteBarsByUpToFiveDays() {
    List<RecordVersion> versions = new ArrayList<>();
    DATA.getHistory()
        .generateSession(
            Table.MINUTE_BARS,
            Market.SESSION_COUNT - 1,
            batch -> versions.addAll(ReferenceCheck.listVersions(batch, _ -> true)));

    List<Long> delays =
        versions.stream()
            .map(version -> version.knownTime() - version.eventTime())
            .filter(delay -> delay > 3 * Times.SECOND)
            .sorted()
            .toList();

    assertThat((double) delays.size() / versions.size()).isBetween(0.018, 0.022);
    assertThat(delays.getLast()).isBetween(4 * Times.DAY, 5 * Times.DAY + 2 * Times.SECOND);
  }

  private static Plan compileRun(GeneratedRun run) {
    var source = new FlowSource("flow", run.flow().text(), run.flow().includes());
    CompiledFlow flow = FlowCompiler.compile(source, run.params(), CATALOG);
    assertThat(flow.restatedLags().backtestLag()).as(source.text()).isNull();
    assertThat(flow.restatedLags().notedLag()).as(source.text()).isNull();
    return flow.plan();
  }
}
