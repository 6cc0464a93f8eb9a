package io.fenceline.testing.faults.check;

import static java.lang.Double.NaN;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event;
import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.Attempt;
import io.fenceline.testing.faults.history.Event.ClientFailure;
import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.Delivery;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.HashesRead;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.Event.Outage;
import io.fenceline.testing.faults.history.Event.ProducerOpen;
import io.fenceline.testing.faults.history.Event.Provenance;
import io.fenceline.testing.faults.history.Event.RowsRead;
import io.fenceline.testing.faults.history.Event.RunStatus;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.Event.SubscriptionEnd;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.Outcome;
import io.fenceline.testing.faults.history.ResultRow;
import io.fenceline.testing.faults.history.Span;
import io.fenceline.testing.faults.history.Version;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each check accepts a correct history, and rejects that history with one defect. */
class CheckTest {
  private static final long SECOND = Times.SECOND;
  private static final FlowSpec FLOW = new FlowSpec("d", 1_000, 0, 2, 7);
  private static final Version ORIGINAL = new Version("A", SECOND, 1, SECOND, false, 10);
  private static final Version OTHER = new Version("B", 2 * SECOND, 2, 2 * SECOND, false, 50);
  private static final Version REVISION = new Version("A", SECOND, 1, 2 * SECOND, false, 20);
  private static final Version ZOMBIE = new Version("C", 3 * SECOND, 3, 3 * SECOND, false, 1);
  private static final List<ResultRow> FIRST_ROWS =
      List.of(new ResultRow(SECOND, "A", List.of(10.0, 1.0, 10.0, 7.0)));
  private static final List<ResultRow> SECOND_ROWS =
      List.of(
          new ResultRow(2 * SECOND, "A", List.of(20.0, NaN, NaN, -23.0)),
          new ResultRow(2 * SECOND, "B", List.of(50.0, 1.0, 50.0, 7.0)));
  private static final Delivery FIRST_DELIVERY =
      new Delivery(createSpan(5), "run", FLOW, SECOND, "h1", FIRST_ROWS);
  private static final Delivery SECOND_DELIVERY =
      new Delivery(createSpan(6), "run", FLOW, 2 * SECOND, "h2", SECOND_ROWS);
  private static final Append ZOMBIE_APPEND = createAppend(3, 1, Outcome.REJECTED, ZOMBIE);
  private static final Provenance REPUBLICATION = createProvenance(2, 13);
  private static final Export EXPORT = createExport(ORIGINAL, OTHER, REVISION);

  private final List<Event> events =
      new ArrayList<>(
          List.of(
              new Import(createSpan(0), "d", List.of(ORIGINAL)),
              new ProducerOpen(createSpan(0), "p", "first", 1, 0),
              createAppend(1, 0, Outcome.ACKNOWLEDGED, OTHER, REVISION),
              new ProducerOpen(createSpan(2), "p", "second", 2, 1),
              ZOMBIE_APPEND,
              new Seal(createSpan(4), "d", "s", 2 * SECOND, 3),
              FIRST_DELIVERY,
              SECOND_DELIVERY,
              new SubscriptionEnd("run"),
              createStatus(7, "run", 2 * SECOND, ""),
              createAttempt(
                  "run", 1, "stream", 1, SECOND, 12 * SECOND, "expired", List.of("commit")),
              createAttempt("run", 1, "stream", 2, 2 * SECOND, null, "running", List.of()),
              REPUBLICATION,
              EXPORT,
              new Counters(2, 1, 0)));

  @ParameterizedTest
  @EnumSource
  void acceptsCorrectHistoryFromFile(Check check, @TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.jsonl");
    try (var writer = new HistoryWriter(file)) {
      events.forEach(writer::writeEvent);
    }
    assertThat(check.findViolations(History.read(file))).isEmpty();
  }

  @Test
  void detectsChangedHash() {
    events.add(createHashesRead(List.of(SECOND, 2 * SECOND), List.of("h1", "other")));
    assertViolated(Check.RESULTS_ARE_IMMUTABLE);
  }

  @Test
  void detectsSecondPublicationWithEqualHash() {
    events.add(createProvenance(3, 14));
    assertViolated(Check.RESULTS_ARE_IMMUTABLE);
  }

  @Test
  void detectsLostWindow() {
    events.add(createHashesRead(List.of(SECOND), List.of("h1")));
    assertViolated(Check.RESULTS_STAY_VISIBLE);
  }

  @Test
  void detectsLostRun() {
    events.add(createStatus(8, "other", 0, ""));
    assertViolated(Check.RESULTS_STAY_VISIBLE);
  }

  @Test
  void detectsAcknowledgedZombieBatch() {
    replaceEvent(ZOMBIE_APPEND, createAppend(3, 1, Outcome.ACKNOWLEDGED, ZOMBIE));
    assertViolated(Check.STALE_WRITES_ARE_REJECTED);
  }

  @Test
  void detectsRecordedZombieBatch() {
    replaceEvent(EXPORT, createExport(ORIGINAL, OTHER, REVISION, ZOMBIE));
    assertViolated(Check.STALE_WRITES_ARE_REJECTED);
    assertViolated(Check.INPUT_IS_RECORDED_ONCE);
  }

  @Test
  void detectsCommitAfterLeaseExpiry() {
    replaceEvent(REPUBLICATION, createProvenance(1, 13));
    assertViolated(Check.STALE_WRITES_ARE_REJECTED);
  }

  @Test
  void detectsReusedFenceToken() {
    events.add(new ProducerOpen(createSpan(8), "p", "third", 2, 1));
    assertViolated(Check.STALE_WRITES_ARE_REJECTED);
  }

  @Test
  void detectsRevisionUsedBeforeItsKnownTime() {
    events.add(
        new RowsRead(
            "run",
            FLOW,
            0,
            SECOND,
            List.of(new ResultRow(SECOND, "A", List.of(20.0, 1.0, 20.0, 7.0)))));
    assertViolated(Check.VALUES_ARE_POINT_IN_TIME);
  }

  @Test
  void detectsTruncatedDownload() {
    events.add(new RowsRead("run", FLOW, 0, 2 * SECOND, FIRST_ROWS));
    assertViolated(Check.VALUES_ARE_POINT_IN_TIME);
  }

  @Test
  void detectsHashMismatch() {
    events.add(createStatus(8, "run", 2 * SECOND, "{\"code\":\"HASH_MISMATCH\"}"));
    assertViolated(Check.MODES_AGREE);
  }

  @Test
  void detectsDeliveryOfUncommittedWindow() {
    events.add(createStatus(7, "run", SECOND, ""));
    assertViolated(Check.STAGED_OUTPUT_IS_INVISIBLE);
  }

  @Test
  void detectsLateRepublication() {
    replaceEvent(REPUBLICATION, createProvenance(2, 73));
    assertViolated(Check.TASKS_RECOVER_WITHIN_DEADLINE);
  }

  @ParameterizedTest
  @CsvSource({
    "replay, range, 72, 3, 0",
    "replay, range, 73, 3, 1",
    "replay, range, 72, 2, 1",
    "batch, range, 72, 3, 1",
    "replay, stream, 72, 3, 0",
    "replay, stream, 73, 3, 1"
  })
  void countsOnlyTimelyVerificationAsRecovery(
      String mode,
      String kind,
      long secondEndTime,
      long thirdWindowEnd,
      int expectedViolationCount) {
    events.add(
        new RunStatus(
            createSpan(8), "other", "replay", FLOW, mode, 0, null, "running", 0, null, ""));
    events.add(createAttempt("replay", 2, kind, 3, 2 * SECOND, 12 * SECOND, "expired", List.of()));
    events.add(
        createAttempt(
            "replay", 2, kind, 4, 2 * SECOND, secondEndTime * SECOND, "expired", List.of()));
    events.add(
        createAttempt(
            "replay", 2, kind, 5, thirdWindowEnd * SECOND, 100 * SECOND, "completed", List.of()));
    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  @ParameterizedTest
  @CsvSource({"72, 0", "73, 1", "11, 1"})
  void countsAHedgesCommitOnlyAfterTheLossAndBeforeTheDeadline(
      int commitSecond, int expectedViolationCount) {
    events.removeIf(event -> event instanceof Attempt);
    events.add(createAttempt("run", 1, "range", 1, SECOND, 12 * SECOND, "expired", List.of()));
    events.add(
        createAttempt("run", 1, "range", 3, 2 * SECOND, 100 * SECOND, "completed", List.of()));
    replaceEvent(REPUBLICATION, createProvenance(2, commitSecond));
    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  /**
   * The replay lacks its second window at {@code missingSecond}, and loses its lease at second 12.
   */
  @ParameterizedTest
  @CsvSource({"20, 71, 0", "20, 73, 1", "11, 71, 1"})
  void countsAReplaysProgressOnlyAfterTheLossAndBeforeTheDeadline(
      int missingSecond, int progressSecond, int expectedViolationCount) {
    events.add(
        new RunStatus(
            createSpan(missingSecond),
            "other",
            "replay",
            FLOW,
            "replay",
            0,
            null,
            "running",
            SECOND,
            null,
            ""));
    events.add(
        new RunStatus(
            createSpan(progressSecond),
            "other",
            "replay",
            FLOW,
            "replay",
            0,
            null,
            "running",
            2 * SECOND,
            null,
            ""));
    events.add(
        createAttempt("replay", 2, "range", 3, 2 * SECOND, 12 * SECOND, "expired", List.of()));
    events.add(
        createAttempt("replay", 2, "range", 4, 2 * SECOND, 100 * SECOND, "completed", List.of()));
    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  /** The task has the windows that end at seconds 5 to 9, and loses its lease at second 12. */
  @ParameterizedTest
  @CsvSource({"6, 20, 71, 0", "6, 20, 73, 1", "6, 11, 71, 1", "4, 20, 71, 1", "10, 20, 71, 1"})
  void countsAHedgesProgressOnlyInTheLostRangeAfterTheLossAndBeforeTheDeadline(
      int windowSecond, int missingSecond, int progressSecond, int expectedViolationCount) {
    events.add(createHedgedStatus(missingSecond, (windowSecond - 1) * SECOND));
    events.add(createHedgedStatus(progressSecond, windowSecond * SECOND));
    events.add(
        new Attempt(
            "hedged",
            FLOW,
            2,
            "range",
            3,
            5 * SECOND,
            9 * SECOND,
            2 * SECOND,
            12 * SECOND,
            null,
            "expired",
            List.of()));
    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  private static RunStatus createHedgedStatus(int second, long publishedThrough) {
    return new RunStatus(
        createSpan(second),
        "other",
        "hedged",
        FLOW,
        "batch",
        0,
        null,
        "running",
        publishedThrough,
        null,
        "");
  }

  @Test
  void detectsAWindowThatAnAliasSkips() {
    events.add(new Delivery(createSpan(5), "name@alias", FLOW, SECOND, "h1", FIRST_ROWS));
    events.add(new Delivery(createSpan(6), "name@alias", FLOW, 3 * SECOND, "h3", List.of()));
    assertViolated(Check.STREAMS_ARE_CONTIGUOUS);
  }

  /** The lease ends at second 12, and a second outage lasts from second 90 to 95. */
  @ParameterizedTest
  @CsvSource({
    "66, 79, 80, 0",
    "66, 79, 81, 1",
    "20, 60, 73, 1",
    "73, 79, 80, 1",
    "66, 89, 96, 0",
    "66, 88, 96, 1"
  })
  void postponesTheDeadlineOnlyForAnOutageAtIt(
      long outageStart, long outageEnd, int commitSecond, int expectedViolationCount) {
    replaceEvent(REPUBLICATION, createProvenance(2, commitSecond));
    events.add(new Outage(new Span(outageStart * SECOND, outageEnd * SECOND)));
    events.add(new Outage(new Span(90 * SECOND, 95 * SECOND)));

    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  /**
   * The lease was last renewed at second 2, and its expiry is logged only with the task's failure.
   */
  @ParameterizedTest
  @CsvSource({"0, 0, 72, 0", "0, 0, 73, 1", "5, 12, 80, 1", "5, 13, 80, 0", "5, 80, 80, 0"})
  void startsRecoveryAtLastRenewalAndExcusesOnlyTimeWithoutQuorum(
      long outageStart, long outageEnd, long failureSecond, int expectedViolationCount) {
    long time = failureSecond * SECOND;
    events.add(
        new Attempt(
            "late",
            FLOW,
            2,
            "range",
            3,
            SECOND,
            SECOND,
            2 * SECOND,
            time,
            time,
            "expired",
            List.of()));
    events.add(new Outage(new Span(outageStart * SECOND, outageEnd * SECOND)));
    var history = new History(events);

    assertThat(Check.TASKS_RECOVER_WITHIN_DEADLINE.findViolations(history))
        .hasSize(expectedViolationCount);
    assertThat(Report.checkHistory(history).maxima()).containsValue((failureSecond - 12) * 1_000);
  }

  /** Windows arrive at seconds 5 and 6. */
  @ParameterizedTest
  @CsvSource({"4, 0", "-14, 0", "-16, 1", "7, 1"})
  void limitsSubscriptionGapAfterLastFault(long faultsEndSecond, int expectedViolationCount) {
    events.add(new Event.FaultsEnd(faultsEndSecond * SECOND, List.of("run")));

    assertThat(Check.STREAMS_RESUME_AFTER_FAULTS.findViolations(new History(events)))
        .hasSize(expectedViolationCount);
  }

  @Test
  void detectsAbandonedTask() {
    events.remove(REPUBLICATION);
    assertViolated(Check.TASKS_RECOVER_WITHIN_DEADLINE);
  }

  @Test
  void detectsReorderedDeliveries() {
    Collections.swap(events, events.indexOf(FIRST_DELIVERY), events.indexOf(SECOND_DELIVERY));
    assertViolated(Check.STREAMS_ARE_CONTIGUOUS);
  }

  @Test
  void detectsSubscriptionThatEndsEarly() {
    events.remove(SECOND_DELIVERY);
    assertViolated(Check.STREAMS_ARE_CONTIGUOUS);
  }

  @Test
  void detectsSkippedWindow() {
    events.add(createHashesRead(List.of(2 * SECOND), List.of("h2")));
    assertViolated(Check.STREAMS_ARE_CONTIGUOUS);
  }

  @Test
  void detectsLostBatch() {
    replaceEvent(EXPORT, createExport(ORIGINAL));
    assertViolated(Check.INPUT_IS_RECORDED_ONCE);
  }

  @Test
  void detectsBatchRecordedTwice() {
    replaceEvent(EXPORT, createExport(ORIGINAL, OTHER, REVISION, OTHER, REVISION));
    assertViolated(Check.INPUT_IS_RECORDED_ONCE);
  }

  @Test
  void detectsSequenceAcknowledgedForTwoBatches() {
    replaceEvent(ZOMBIE_APPEND, createAppend(1, 0, Outcome.ACKNOWLEDGED, ZOMBIE));
    replaceEvent(EXPORT, createExport(ORIGINAL, OTHER, REVISION, ZOMBIE));
    assertViolated(Check.INPUT_IS_RECORDED_ONCE);
  }

  @Test
  void detectsVersionAddedBehindFrontier() {
    events.add(new Seal(createSpan(0), "d", "early", 2 * SECOND, 1));
    assertViolated(Check.SNAPSHOTS_ARE_COMPLETE);
  }

  @Test
  void detectsStaleSnapshot() {
    events.add(new Seal(createSpan(8), "d", "stale", SECOND, 1));
    assertViolated(Check.SNAPSHOTS_ARE_COMPLETE);
  }

  @Test
  void detectsFailedClient() {
    events.add(new ClientFailure("timeout"));
    assertViolated(Check.CLIENTS_FINISH);
  }

  @Test
  void detectsMissingExport() {
    events.remove(EXPORT);
    assertViolated(Check.CLIENTS_FINISH);
  }

  private void assertViolated(Check check) {
    assertThat(check.findViolations(new History(events))).isNotEmpty();
  }

  private void replaceEvent(Event original, Event replacement) {
    events.set(events.indexOf(original), replacement);
  }

  private static Span createSpan(int second) {
    return new Span(second * SECOND, second * SECOND + 1);
  }

  private static Append createAppend(
      int second, long sequence, Outcome outcome, Version... versions) {
    return new Append(
        createSpan(second),
        "d",
        "p",
        1,
        sequence,
        Stream.of(versions).map(version -> version.withKnownTime(0)).toList(),
        outcome,
        versions[0].knownTime());
  }

  /** The last renewal was 10 s before {@code endTime}. */
  private static Attempt createAttempt(
      String runId,
      long taskId,
      String kind,
      long fenceToken,
      long firstWindowEnd,
      Long endTime,
      String outcome,
      List<String> rejectedWrites) {
    Long renewalTime = endTime == null ? null : endTime - 10 * SECOND;
    return new Attempt(
        runId,
        FLOW,
        taskId,
        kind,
        fenceToken,
        firstWindowEnd,
        null,
        renewalTime,
        endTime,
        null,
        outcome,
        rejectedWrites);
  }

  private static Export createExport(Version... versions) {
    return new Export("d", List.of(versions));
  }

  private static Provenance createProvenance(long fenceToken, int commitSecond) {
    return new Provenance(FLOW, 2 * SECOND, "h2", "run", fenceToken, commitSecond * SECOND);
  }

  private static RunStatus createStatus(
      int second, String runId, long publishedThrough, String error) {
    return new RunStatus(
        createSpan(second),
        "key",
        runId,
        FLOW,
        "live",
        0,
        null,
        "running",
        publishedThrough,
        null,
        error);
  }

  private static HashesRead createHashesRead(List<Long> windowEnds, List<String> hashes) {
    return new HashesRead(createSpan(9), "run", FLOW, 0, 2 * SECOND, windowEnds, hashes);
  }
}
