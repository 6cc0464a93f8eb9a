package io.fenceline.worker.live;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.KeyPartition;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.worker.input.PlanCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SeriesRegistryTest {
  private static final String OUTPUT = "output price = last(trades.price)\n";
  private static final String FILTER = "filter sum(trades.price) > 0\n";

  @Test
  void resolvesARequestInAPlanWithTheSameIdAndAnotherAggregateOrder() {
    Plan readerPlan = compileBody(OUTPUT + FILTER);
    Plan hostPlan = compileBody(FILTER + OUTPUT);
    ContentHash flowId = readerPlan.getFlowId();
    assertThat(hostPlan.getFlowId()).isEqualTo(flowId);
    Series expected = Series.of(readerPlan, 0, true);
    var mirrored = new MirroredSeries(expected, 1);
    var flow = new FlowDescriptor(flowId, new byte[0], 1, flowId, new CostEstimate(0, 1, 0));
    mirrored.addReader(
        flow, 0, readerPlan.getAggregates().getFirst().contentId(), new Demand(null, 0), 0);
    var request = mirrored.getRequest().message();
    var partition = new PartitionProtocol.PartitionId(flowId, KeyPartition.ALL);
    var registry = new SeriesRegistry(new PlanCache(createDefinition(OUTPUT).getTreeScorers()));

    registry.registerSeries(
        new PartitionProtocol.Interest(partition, List.of(request), List.of(0L), List.of(), 0, 0),
        Map.of(request.definitionHash(), hostPlan));

    assertThat(registry.getDemands()).containsOnlyKeys(expected);
  }

  @Test
  void resolvesRequestsOfPlansWithTheSameIdAndOtherChecks() {
    String body = "output change = sum(trades.size - trades.price)";
    List<FlowDescriptor> flows = new ArrayList<>();
    List<PartitionProtocol.SeriesRequest> requests = new ArrayList<>();
    for (ColumnType sizeType : List.of(ColumnType.INT64, ColumnType.FLOAT64)) {
      FlowDefinition definition = createDefinition(body, sizeType);
      Plan plan = FlowCompiler.compile(definition);
      ContentHash flowId = plan.getFlowId();
      flows.add(
          new FlowDescriptor(flowId, definition.encode(), 1, flowId, new CostEstimate(0, 1, 0)));
      int index = plan.getAggregates().size() - 1;
      var mirrored = new MirroredSeries(Series.of(plan, index, true), 1);
      mirrored.addReader(
          flows.getLast(),
          index,
          plan.getAggregates().getLast().contentId(),
          new Demand(null, 0),
          0);
      requests.add(mirrored.getRequest().message());
    }
    assertThat(flows.getFirst().flowId()).isEqualTo(flows.getLast().flowId());
    var partition = new PartitionProtocol.PartitionId(ContentHash.ZERO, KeyPartition.ALL);
    var interest =
        new PartitionProtocol.Interest(partition, requests, List.of(0L, 0L), flows, 0, 0);
    var registry = new SeriesRegistry(new PlanCache(createDefinition(body).getTreeScorers()));

    registry.registerSeries(interest, registry.compileFlows(interest));

    assertThat(registry.getDemands()).hasSize(2);
  }

  @Test
  void givesTheSeriesOfAScanItsLongestHorizon() {
    FlowDefinition definition =
        createDefinition(
            "output x = ts_sum(sum(trades.price), 64) + ts_sum(sum(trades.size), 3)",
            ColumnType.FLOAT64);
    Plan plan = FlowCompiler.compile(definition);
    ContentHash flowId = plan.getFlowId();
    var flow =
        new FlowDescriptor(flowId, definition.encode(), 1, flowId, new CostEstimate(0, 1, 0));
    List<PartitionProtocol.SeriesRequest> requests = new ArrayList<>();
    for (Demand demand : Demand.listDemands(plan)) {
      int index = requests.size();
      var mirrored = new MirroredSeries(Series.of(plan, index, true), 1);
      mirrored.addReader(flow, index, plan.getAggregates().get(index).contentId(), demand, 0);
      requests.add(mirrored.getRequest().message());
    }
    var partition = new PartitionProtocol.PartitionId(ContentHash.ZERO, KeyPartition.ALL);
    var interest =
        new PartitionProtocol.Interest(partition, requests, List.of(0L, 0L), List.of(flow), 0, 0);
    var registry = new SeriesRegistry(new PlanCache(definition.getTreeScorers()));

    registry.registerSeries(interest, registry.compileFlows(interest));

    assertThat(registry.getDemands().values()).extracting(Demand::horizon).containsExactly(64, 64);
  }

  private static Plan compileBody(String body) {
    return FlowCompiler.compile(createDefinition(body));
  }

  private static FlowDefinition createDefinition(String body) {
    return createDefinition(body, ColumnType.INT64);
  }

  private static FlowDefinition createDefinition(String body, ColumnType sizeType) {
    var dataset =
        new DatasetBinding(
            ContentHash.of("trades"),
            Schema.of(
                new Schema.Column("price", ColumnType.FLOAT64),
                new Schema.Column("size", sizeType)));
    return new FlowDefinition(
        FlowDefinition.FORMAT_VERSION,
        FlowSource.of("input trades\nbar 1s\n" + body),
        Map.of(),
        Map.of("trades", dataset),
        Map.of(),
        Map.of(),
        null);
  }
}
