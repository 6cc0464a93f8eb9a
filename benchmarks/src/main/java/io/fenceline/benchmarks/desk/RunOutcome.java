package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.testing.reference.TestCatalog;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A finished run.
 *
 * @param dueSecond when it was due, from the end of the warm-up
 * @param seconds from then until its last window was read; infinite if it failed
 * @param published null if it failed
 * @param lostLeaseCount its task attempts that expired or were revoked
 */
record RunOutcome(
    DeskRun run, double dueSecond, double seconds, @Nullable Run published, long lostLeaseCount) {
  /** Compares the last window with the reference evaluator. */
  void verifyLastWindow(FencelineClient client, DeskHistory history) {
    Run finished = Objects.requireNonNull(published);
    TestCatalog catalog = history.createCatalog(run.lastSession(), run.kind().isDaily());
    Plan plan = FlowCompiler.compile(FlowSource.of(run.flow()), finished.params(), catalog).plan();
    Instant end = DeskHistory.getClose(run.lastSession());
    try (Subscription windows = client.readWindows(finished.runId(), end.minusSeconds(1), end)) {
      ReferenceCheck.verifyWindow(plan, catalog.datasets(), windows.next(), _ -> true);
    }
  }
}
