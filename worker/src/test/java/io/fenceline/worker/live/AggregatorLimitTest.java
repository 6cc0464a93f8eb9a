package io.fenceline.worker.live;

import static io.fenceline.core.Times.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.engine.bars.live.StepEvaluator;
import io.fenceline.flow.DatasetBinding;
import io.fenceline.flow.FlowCompiler;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.DatasetStatistics;
import io.fenceline.rpc.catalog.Manifest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The dataset's only segment fits an aggregator's memory limit for one key, but not for all keys.
 */
@Timeout(60)
class AggregatorLimitTest {
  private static final int KEY_COUNT = 20_000;
  private static final long MAX_AGGREGATOR_BYTE_COUNT = 12 << 20;
  private static final Schema SCHEMA = Schema.of(new Schema.Column("size", ColumnType.INT64));
  private static final Plan ONE_KEY_PLAN = compileFlow("input trades keys [\"K7\"]");
  private static final Plan ALL_KEYS_PLAN = compileFlow("input trades");
  private static final long WINDOW = ONE_KEY_PLAN.getSchedule().findLastSealedWindow(SECOND);

  private final EncodedSegment segment = encodeSegment();
  private final List<SegmentRef> segmentRefs =
      List.of(
          new SegmentRef(
              new BlobRef(
                  new BlobId(GroupId.CATALOG, "trades", 1, 0),
                  ContentHash.of(segment.bytes()),
                  segment.bytes().length,
                  List.of()),
              segment.statistics()));

  @TempDir private Path directory;

  @Test
  void endsRunningStreamsWithARetryableErrorWhenAnAdvanceExceedsTheLimit() {
    SharedAggregator aggregator = createAggregator(createManifest(0, List.of()));
    Subscription oneKey = Futures.await(aggregator.subscribe(ONE_KEY_PLAN, WINDOW));
    Subscription allKeys = Futures.await(aggregator.subscribe(ALL_KEYS_PLAN, WINDOW));

    aggregator.submitAdvance(createManifest(SECOND, segmentRefs), List.of());

    assertFailure(oneKey.awaitStep(WINDOW), ErrorCode.OVERLOADED);
    assertFailure(allKeys.awaitStep(WINDOW), ErrorCode.OVERLOADED);
    assertThat(aggregator.isClosed()).isTrue();
  }

  @Test
  void keepsAStreamRunningWhenALaterJoinExceedsTheLimit() {
    SharedAggregator aggregator = createAggregator(createManifest(SECOND, segmentRefs));
    Subscription oneKey = Futures.await(aggregator.subscribe(ONE_KEY_PLAN, WINDOW));

    assertFailure(aggregator.subscribe(ALL_KEYS_PLAN, WINDOW), ErrorCode.LIMIT_EXCEEDED);

    assertStreamContinues(aggregator, oneKey);
  }

  @Test
  void admitsAStreamAfterAJoinHasExceededTheLimit() {
    SharedAggregator aggregator = createAggregator(createManifest(SECOND, segmentRefs));

    assertFailure(aggregator.subscribe(ALL_KEYS_PLAN, WINDOW), ErrorCode.LIMIT_EXCEEDED);

    assertStreamContinues(aggregator, Futures.await(aggregator.subscribe(ONE_KEY_PLAN, WINDOW)));
  }

  @Test
  void failsOnlyTheStreamThatCannotFitWhenBothRejoinConcurrently() {
    SharedAggregator aggregator = createAggregator(createManifest(SECOND, segmentRefs));

    CompletableFuture<Subscription> allKeys = aggregator.subscribe(ALL_KEYS_PLAN, WINDOW);
    CompletableFuture<Subscription> oneKey = aggregator.subscribe(ONE_KEY_PLAN, WINDOW);

    assertFailure(allKeys, ErrorCode.LIMIT_EXCEEDED);
    assertStreamContinues(aggregator, Futures.await(oneKey));
  }

  private static void assertStreamContinues(SharedAggregator aggregator, Subscription oneKey) {
    var evaluator =
        new StepEvaluator(
            ONE_KEY_PLAN, oneKey.getSource(), step -> Futures.await(oneKey.awaitStep(step)));
    aggregator.submitAdvance(createManifest(2 * SECOND, List.of()), List.of());
    for (long window = WINDOW; window <= WINDOW + 1; window++) {
      WindowResult result = evaluator.evaluateWindow(window);
      assertThat(result.keys().toList()).containsExactly("K7");
      assertThat(result.columns()[(int) (window - WINDOW)]).containsExactly(7);
    }
  }

  private static void assertFailure(CompletableFuture<?> future, ErrorCode expected) {
    assertThatThrownBy(() -> Futures.await(future))
        .hasFieldOrPropertyWithValue("errorCode", expected);
  }

  private SharedAggregator createAggregator(Manifest manifest) {
    return new SharedAggregator(
        _ -> Segment.open(segment.bytes(), segment.statistics()),
        (_, _) -> Map.of("trades", manifest.segments()),
        new ViewMemory(new ScratchMemory(directory), Long.MAX_VALUE, MAX_AGGREGATOR_BYTE_COUNT),
        List.of(manifest));
  }

  private static Manifest createManifest(long frontier, List<SegmentRef> segments) {
    var dataset =
        new DatasetInfo(
            "trades",
            ContentHash.ZERO,
            1,
            SCHEMA,
            frontier,
            true,
            ContentHash.ZERO,
            DatasetStatistics.EMPTY,
            null);
    return new Manifest(dataset, 0, segments, List.of());
  }

  private static EncodedSegment encodeSegment() {
    var rows = new RecordBatchBuilder(SCHEMA);
    for (int index = 0; index < KEY_COUNT; index++) {
      rows.addRow("K" + index, SECOND, 0, SECOND, false).setLong(0, index);
    }
    return SegmentWriter.write(rows.build());
  }

  private static Plan compileFlow(String inputStatement) {
    String text =
        """
        %s
        bar 1s
        output total = sum(trades.size)
        output previous_total = lag(sum(trades.size), 1)
        """
            .formatted(inputStatement);
    return FlowCompiler.compile(
            FlowSource.of(text),
            Map.of(),
            _ -> Optional.of(new DatasetBinding(ContentHash.ZERO, SCHEMA)))
        .plan();
  }
}
