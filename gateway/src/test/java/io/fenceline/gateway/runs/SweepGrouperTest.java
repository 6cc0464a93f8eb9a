package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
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
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.RunGroup;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.rpc.gate.RunSpec;
import io.fenceline.rpc.gate.WindowRange;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SweepGrouperTest {
  private static final Schema SCHEMA = Schema.of(new Schema.Column("price", ColumnType.FLOAT64));
  private static final DatasetInfo TICKS =
      new DatasetInfo(
          "ticks",
          ContentHash.ZERO,
          0,
          SCHEMA,
          0,
          false,
          ContentHash.ZERO,
          new DatasetStatistics(0, 0, 0, 0, 0, 0),
          null);
  private static final String SHARED_SIGNAL = "cs_rank(ts_std(cs_rank(last(ticks.price)), 50))";

  @Test
  void groupsAtMostSixteenRuns() {
    List<RunGroup> groups = assignGroups(SHARED_SIGNAL + " + %d");

    assertThat(groups.stream().distinct()).extracting(RunGroup::runCount).containsOnly(16, 4);
  }

  @Test
  void shrinksGroupsToTheMemoryLimit() {
    List<RunGroup> groups = assignGroups("lag(first_release(" + SHARED_SIGNAL + " + %d), 200)");

    assertThat(groups)
        .filteredOn(Objects::nonNull)
        .hasSizeGreaterThanOrEqualTo(19)
        .allSatisfy(group -> {
          assertThat(group.runCount())
              .isBetween(2, 15)
              .isEqualTo(Collections.frequency(groups, group));
          assertThat(group.cost().memoryBytes()).isLessThanOrEqualTo(SweepGrouper.MAX_MEMORY_BYTES);
        });
  }

  @Test
  void leavesRunsAloneIfEachExceedsTheMemoryLimit() {
    assertThat(assignGroups("lag(first_release(" + SHARED_SIGNAL + " + %d), 3000)"))
        .containsOnlyNulls();
  }

  /** Returns the group of each of 20 runs, whose indexes replace the format's placeholder. */
  private static List<RunGroup> assignGroups(String outputFormat) {
    List<SweepGrouper.PlannedRun> runs =
        IntStream.rangeClosed(1, 20)
            .mapToObj(index -> planRun(outputFormat.formatted(index)))
            .toList();
    return SweepGrouper.assignGroups(runs).stream().map(RunSpec::group).toList();
  }

  private static SweepGrouper.PlannedRun planRun(String output) {
    var source = FlowSource.of("input ticks\nbar 1s\noutput x = " + output);
    var compiled = FlowCompiler.compile(source, Map.of(), new TicksEnvironment());
    var flow = new BoundFlow(compiled.definition(), compiled.plan(), Map.of("ticks", TICKS), 8_000);
    FlowDescriptor descriptor = flow.createDescriptor(RunMode.BATCH);
    RunId runId = RunId.derive(GroupId.ofGateShard(0), descriptor.flowId(), "alice", "");
    return new SweepGrouper.PlannedRun(
        new RunSpec(
            runId,
            "alice",
            descriptor,
            null,
            RunMode.BATCH,
            new WindowRange(0, 1),
            false,
            0,
            new byte[0],
            null),
        flow);
  }

  private static final class TicksEnvironment implements FlowEnvironment {
    @Override
    public Optional<DatasetBinding> findDataset(String name) {
      return Optional.of(new DatasetBinding(TICKS.datasetId(), SCHEMA));
    }

    @Override
    public Optional<Calendar> findCalendar(String name) {
      return Optional.empty();
    }
  }
}
