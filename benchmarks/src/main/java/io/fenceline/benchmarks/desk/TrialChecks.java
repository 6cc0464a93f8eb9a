package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** Samples a trial's runs and streams, and checks them in parallel. */
final class TrialChecks implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int POOLED_KEY_COUNT = 30;

  /** {@code count} is the number of rows or windows that were compared. */
  private record Check(String name, Future<Integer> count) {}

  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final List<Check> checks = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final FencelineClient client;
  private final DeskData data;
  private final SplittableRandom random;

  TrialChecks(FencelineClient client, DeskData data, SplittableRandom random) {
    this.client = client;
    this.data = data;
    this.random = random;
  }

  /** Compares one run of each class, and two interactive ones, with the reference evaluator. */
  void checkRuns(List<Outcome> outcomes, FlowGenerator generator, RunExecutor runs) {
    var check = new ResultCheck(client, data);
    for (LoadClass loadClass : LoadClass.values()) {
      List<Outcome> candidates =
          outcomes.stream()
              .filter(outcome -> outcome.submission().loadClass() == loadClass)
              .filter(outcome -> outcome.error() == null)
              .filter(outcome ->
                  loadClass == LoadClass.LARGE
                      ? outcome.submission().firstSession()
                          == data.getFirstSession(Table.MINUTE_BARS)
                      : outcome.dueSecond() >= 0)
              .toList();
      for (Outcome outcome : drawSample(candidates, loadClass == LoadClass.INTERACTIVE ? 2 : 1)) {
        addCheck(loadClass.toString(), () -> check.verifyRun(outcome));
      }
      if (loadClass == LoadClass.LARGE && !candidates.isEmpty()) {
        GeneratedRun run = candidates.getFirst().submission();
        String keys = generator.drawKeysClause(POOLED_KEY_COUNT);
        GeneratedRun narrow =
            run.editFlow(text -> text.replace(" as bars", " as bars " + keys))
                .withRange(run.getLastSession(), 1);
        addCheck("large, few keys", () -> check.verifyRun(runs.executeRun(client, narrow, 0)));
      }
    }
  }

  /** Compares three watchlists and two wide streams with batch runs over the recording. */
  void checkStreams(List<DeskStream> streams) {
    ContentHash snapshotId = DeskOptions.sealTables(client, List.of(LoadClass.LIVE));
    Stream.of(false, true)
        .forEach(isWide -> {
          List<DeskStream> candidates =
              streams.stream()
                  .filter(stream -> stream.isWide() == isWide)
                  .filter(stream -> Double.isFinite(stream.getFirstWindowSeconds()))
                  .toList();
          for (DeskStream stream : drawSample(candidates, isWide ? 2 : 3)) {
            addCheck(isWide ? "wide" : "live", () -> stream.verifyWindows(snapshotId));
          }
        });
  }

  /** Prints the failures, passes a summary to {@code reporter}, and returns whether all passed. */
  boolean awaitChecks(Consumer<String> reporter) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    List<String> passed = new ArrayList<>();
    for (Check check : checks) {
      try {
        passed.add(
            check.name()
                + " "
                + check.count().get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
      } catch (InterruptedException e) {
        throw Futures.toCancellation(e);
      } catch (ExecutionException | TimeoutException e) {
        System.out.printf("The check of a %s run failed: %s%n", check.name(), e);
      }
    }
    System.out.println("Rows or windows compared: " + String.join(", ", passed));
    reporter.accept(
        "%d of %d passed in %.0f s"
            .formatted(passed.size(), checks.size(), (System.nanoTime() - startNanos) / 1e9));
    return passed.size() == checks.size();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void addCheck(String name, IntSupplier check) {
    checks.add(new Check(name, executor.submit(check::getAsInt)));
  }

  private <T> List<T> drawSample(List<T> candidates, int count) {
    return candidates.isEmpty()
        ? List.of()
        : random
            .ints(0, candidates.size())
            .distinct()
            .limit(Math.min(count, candidates.size()))
            .mapToObj(candidates::get)
            .toList();
  }
}
