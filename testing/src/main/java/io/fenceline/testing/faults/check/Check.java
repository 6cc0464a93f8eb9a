package io.fenceline.testing.faults.check;

import io.fenceline.testing.faults.history.Event.ClientFailure;
import io.fenceline.testing.faults.history.Event.Counters;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The properties that every history must have. They use no code of the system under test. */
public enum Check {
  /** Promise 1: a window has one hash and one publication, whichever run reads it. */
  RESULTS_ARE_IMMUTABLE,
  /** Promise 1: a window that was visible is in every later response. */
  RESULTS_STAY_VISIBLE,
  /** Promise 2. */
  STALE_WRITES_ARE_REJECTED,
  /** Promise 3: every value equals the checker's own, from the inputs known at its as-of time. */
  VALUES_ARE_POINT_IN_TIME,
  /** Promise 3: no replay or recomputation differs from a published window. */
  MODES_AGREE,
  /** Promise 4. */
  STAGED_OUTPUT_IS_INVISIBLE,
  /** Promise 4. */
  TASKS_RECOVER_WITHIN_DEADLINE,
  /** Promise 5. */
  STREAMS_ARE_CONTIGUOUS,
  /** Promises 5 and 6: once the faults have ended, no subscriber waits long for a window. */
  STREAMS_RESUME_AFTER_FAULTS,
  /** Promise 6: the export is exactly the acknowledged input, in order. */
  INPUT_IS_RECORDED_ONCE,
  /** Promises 3 and 6. */
  SNAPSHOTS_ARE_COMPLETE,
  /** Promise 6: faults cost only time, so every request and run succeeds in the end. */
  CLIENTS_FINISH;

  public List<String> findViolations(History history) {
    BiConsumer<History, Consumer<String>> check =
        switch (this) {
          case RESULTS_ARE_IMMUTABLE -> ResultChecks::checkImmutability;
          case RESULTS_STAY_VISIBLE -> ResultChecks::checkDurability;
          case STALE_WRITES_ARE_REJECTED -> FencingChecks::checkStaleWritesAreRejected;
          case VALUES_ARE_POINT_IN_TIME -> ResultChecks::checkPointInTimeValues;
          case MODES_AGREE -> ResultChecks::checkModesAgree;
          case STAGED_OUTPUT_IS_INVISIBLE -> ResultChecks::checkStagedOutputIsInvisible;
          case TASKS_RECOVER_WITHIN_DEADLINE -> Recovery::checkDeadline;
          case STREAMS_ARE_CONTIGUOUS -> ResultChecks::checkStreamOrder;
          case STREAMS_RESUME_AFTER_FAULTS -> SubscriptionGaps::checkGapsAfterFaults;
          case INPUT_IS_RECORDED_ONCE -> InputChecks::checkExactlyOnce;
          case SNAPSHOTS_ARE_COMPLETE -> InputChecks::checkSnapshots;
          case CLIENTS_FINISH -> Check::checkClientsFinish;
        };
    List<String> violations = new ArrayList<>();
    check.accept(history, message -> violations.add(this + ": " + message));
    return violations;
  }

  private static void checkClientsFinish(History history, Consumer<String> violations) {
    history
        .listEvents(ClientFailure.class)
        .forEach(failure -> violations.accept(failure.message()));
    Set<String> exportedDatasets = history.groupEvents(Export.class, Export::dataset).keySet();
    if (history.listEvents(Counters.class).isEmpty()
        || !exportedDatasets.containsAll(
            history.groupEvents(Import.class, Import::dataset).keySet())) {
      violations.accept("The history lacks its final reads");
    }
  }
}
