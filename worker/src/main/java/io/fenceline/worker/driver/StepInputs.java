package io.fenceline.worker.driver;

import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.live.Recording;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The segments that a task feeds through an aggregator of its own, by input name. */
interface StepInputs {
  /** Returns at least the segments that are known at the aggregator's start. */
  Map<String, List<SegmentRef>> getSegments();

  /** Waits until every input is complete up to {@code asOfTime}, and passes on its new segments. */
  default void awaitSegments(long asOfTime, BiConsumer<String, SegmentRef> appender) {}

  /** Passes on newer recordings of growing inputs, if it has any, so that their rows are freed. */
  default void refreshRecordings(BiConsumer<String, Recording> consumer) {}
}
