package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.gate.WindowRange;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one run's windows. It refuses defaults that would publish nothing or the wrong range,
 * and collects notes on what the run leaves out. Not thread-safe.
 */
final class InputChecker {
  private final Schedule schedule;
  private final List<DatasetInfo> inputs;
  private final InputReads reads;
  private final DelayChecker delays;
  private final RangeChecker ranges;
  private final Set<String> notes = new LinkedHashSet<>();

  InputChecker(BoundFlow flow, InputTimes inputTimes) {
    schedule = flow.plan().getSchedule();
    inputs = flow.listInputDatasets();
    reads = new InputReads(flow);
    delays = new DelayChecker(flow, reads, inputTimes);
    ranges = new RangeChecker(flow, reads, inputTimes);
  }

  List<String> getNotes() {
    return List.copyOf(notes);
  }

  WindowRange resolveLiveWindows(@Nullable Instant from, long now) {
    WindowRange windows = WindowResolver.resolveLiveWindows(schedule, inputs, from, now);
    runCheck(delays::checkDefaultDelay);
    return windows;
  }

  WindowRange resolveSealedWindows(
      SealedInputs sealed, @Nullable Instant from, @Nullable Instant to) {
    WindowRange windows =
        WindowResolver.resolveSealedWindows(schedule, inputs, reads.listRangeDatasets(), from, to);
    runCheck(delays::checkDefaultDelay);
    if (to == null) {
      WindowRange requested = WindowResolver.selectWindows(schedule, from, null);
      runCheck(() -> ranges.checkDefaultEnd(requested, sealed.listSparseNames()));
    }
    if (from == null) {
      runCheck(() -> ranges.checkDefaultStart(windows).ifPresent(notes::add));
      notes.addAll(ranges.describeRecordsBeforeCalendar());
    }
    WindowResolver.checkSealedWindows(windows, inputs, from, to);
    runCheck(() -> notes.addAll(delays.describeLateBars(windows)));
    notes.addAll(sealed.describeUnsealedRows(inputs, to == null));
    return windows;
  }

  /** A segment that no store can serve must not stop a run that may not need it. */
  private void runCheck(Runnable check) {
    try {
      check.run();
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob() && e.getErrorCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      notes.add("The delay and the range were not checked against the records: " + e.getMessage());
    }
  }
}
