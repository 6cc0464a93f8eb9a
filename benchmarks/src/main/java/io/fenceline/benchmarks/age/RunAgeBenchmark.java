package io.fenceline.benchmarks.age;

import io.fenceline.benchmarks.desk.FlowGenerator;
import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.testing.cluster.FeedSeeder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Fills the gate with ended runs, and times a restart of all coordinators. The runs repeat a real
 * submission with other parameters. They have no windows, so they end at once and leave no blobs.
 */
@Command(name = "RunAgeBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RunAgeBenchmark implements Callable<Integer> {
  /** Many submissions share each fsync of the log. */
  private static final int CONCURRENT_RUN_COUNT = 8_192;

  private static final int PROGRESS_RUN_COUNT = 250_000;

  @Mixin private DeskCluster cluster = new DeskCluster();

  @Option(names = "--runs", description = "The runs to add.")
  private int runCount = 10_000_000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RunAgeBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var client = new FencelineClient(cluster.connect());
    LocalCluster nodes = cluster.findLocalNodes().orElseThrow();
    NodeContext context = OperatorContext.open(nodes.getDirectory());
    seedRuns(client, context, runCount);
    for (int index = 0; index < 3; index++) {
      measureRestart(nodes, new GateClient(context));
    }
    return 0;
  }

  static void seedRuns(FencelineClient client, NodeContext context, int runCount) {
    var gate = new GateClient(context);
    RunSpec template = gate.getRunSpec(RunId.parse(runFlow(client, context)));
    FlowDefinition definition = FlowDefinition.decode(template.flow().definition());
    long startNanos = System.nanoTime();
    IntStream.range(0, runCount)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_RUN_COUNT,
                index -> {
                  gate.submitRun(createSpec(gate, template, definition));
                  return index + 1;
                }))
        .filter(count -> count % PROGRESS_RUN_COUNT == 0)
        .forEach(count ->
            System.out.printf(
                "%d runs after %.0f s%n", count, (System.nanoTime() - startNanos) / 1e9));
    System.out.printf(
        "Seeded %d runs with definitions of %d bytes in %.0f s%n",
        runCount, template.flow().definition().length, (System.nanoTime() - startNanos) / 1e9);
  }

  private static void measureRestart(LocalCluster nodes, GateClient gate) {
    List<NodeProcess> coordinators = nodes.listNodes(NodeRole.COORDINATOR);
    coordinators.forEach(NodeProcess::kill);
    long startNanos = System.nanoTime();
    nodes.startNodes(coordinators);
    while (true) {
      try {
        gate.listRuns(null, null, Long.MAX_VALUE, 100);
        System.out.printf(
            "All shards answer %.1f s after a restart%n", (System.nanoTime() - startNanos) / 1e9);
        return;
      } catch (FencelineException e) {
        if (!e.getErrorCode().isRetryable()) {
          throw e;
        }
      }
    }
  }

  /** Runs a flow that has the desk's definitions as comments, for their size. */
  private static String runFlow(FencelineClient client, NodeContext context) {
    String dataset = "quotes" + System.currentTimeMillis();
    new FeedSeeder(TimeSource.SYSTEM.getWallNanos(), 10, Times.SECOND, Times.SECOND)
        .importSegments(context, dataset);
    client.sealSnapshot(List.of(dataset), null);
    String comments =
        (FlowGenerator.readFile("signals.flow") + FlowGenerator.readFile("performance.flow"))
            .replaceAll("(?m)^", "# ");
    String flow =
        "flow seeded\ninput %1$s\nbar 1s\ndelay 0s\nparam n = 1\noutput bid = n * last(%1$s.bid)\n"
            .formatted(dataset);
    return client.runFlow(RunRequest.builder(flow + comments).build()).runId();
  }

  private static RunSpec createSpec(GateClient gate, RunSpec template, FlowDefinition base) {
    String key = UUID.randomUUID().toString();
    ContentHash flowId = ContentHash.of(key);
    var definition =
        new FlowDefinition(
            base.formatVersion(),
            base.source(),
            Map.of("n", (double) flowId.toLong()),
            base.datasets(),
            base.calendars(),
            base.plugins(),
            base.calendarChanges());
    FlowDescriptor flow = template.flow();
    return new RunSpec(
        gate.createRunId(flowId, template.owner(), key),
        template.owner(),
        new FlowDescriptor(
            flowId, definition.encode(), flow.kernelVersion(), flow.inputKey(), flow.cost()),
        template.snapshotId(),
        RunMode.BATCH,
        new WindowRange(template.windows().start(), template.windows().start()),
        false,
        0,
        template.metadata(),
        null,
        null);
  }
}
