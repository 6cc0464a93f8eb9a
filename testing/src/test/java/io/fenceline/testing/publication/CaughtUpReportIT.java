package io.fenceline.testing.publication;

import static org.awaitility.Awaitility.await;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.worker.session.TaskAttempt;
import io.fenceline.worker.session.WorkerSession;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class CaughtUpReportIT {
  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder().coordinators(1).stores(1).workers(1).start();

  @Test
  void endsARecoveryOnlyIfNoWindowIsDue() {
    String rows = "symbol,event_time,record_id,price\nA,%s,0,1\n".formatted(Instant.now());
    cluster.runCli("feed", "send", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
    cluster.listNodes(NodeRole.WORKER).getFirst().kill();
    var retry = new CompletableFuture<TaskAttempt>();
    var capacity = new WorkerCapacity(1, 1L << 30, Set.of(Plan.KERNEL_VERSION));
    try (var _ =
        WorkerSession.start(
            cluster.getContext(),
            () -> capacity,
            _ -> null,
            attempt -> {
              if (attempt.getAssignment().attemptIndex() > 0) {
                retry.complete(attempt);
              } else {
                attempt.reportFailure(new FencelineException(ErrorCode.UNAVAILABLE, "injected"));
              }
            })) {
      String flow = "input prices\nbar 1s\noutput price = last(prices.price)";
      Run run =
          cluster.getClient().submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build());
      TaskAttempt attempt = retry.join();
      var gate = new GateClient(cluster.getContext());
      Callable<Boolean> hasRecovered =
          () ->
              gate.listEvents(RunId.parse(run.runId())).stream()
                  .anyMatch(event -> event.type() == AttemptEvent.Type.RECOVERED);
      long now = Times.toNanos(Instant.now());

      attempt.reportCaughtUp(now - Times.SECOND);
      await()
          .during(Duration.ofSeconds(2))
          .atMost(Duration.ofMinutes(1))
          .until(hasRecovered, value -> !value);

      attempt.reportCaughtUp(now + Times.HOUR);
      await().atMost(Duration.ofMinutes(1)).until(hasRecovered);
    }
  }
}
