package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.bars.live.BarUpdate;
import io.fenceline.engine.bars.live.Demand;
import io.fenceline.engine.bars.live.Series;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.worker.live.PartitionProtocol.SeriesRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A series that a worker's streams read, and its recent steps in each partition. Thread-safe. */
final class MirroredSeries {
  /** One stream's use of the series, as one of its flow's aggregates. */
  static final class Reader {
    final MirroredSeries mirrored;
    final FlowDescriptor flow;
    final ContentHash definitionHash;
    final int aggregateIndex;
    final ContentHash aggregateId;
    final Demand demand;

    /** The past steps that it, or a stream like it, reads from a log when it starts. */
    final int retainedStepCount;

    /** The oldest step that it has not read. */
    volatile long unreadStep = Long.MAX_VALUE;

    private Reader(
        MirroredSeries mirrored,
        FlowDescriptor flow,
        int aggregateIndex,
        ContentHash aggregateId,
        Demand demand,
        int retainedStepCount) {
      this.retainedStepCount = retainedStepCount;
      this.mirrored = mirrored;
      this.flow = flow;
      definitionHash = ContentHash.of(flow.definition());
      this.aggregateIndex = aggregateIndex;
      this.aggregateId = aggregateId;
      this.demand = demand;
    }
  }

  /** What to ask hosts for. {@code first} is the reader whose flow names the series. */
  record Request(SeriesRequest message, Reader first, Demand demand) {}

  final Series series;
  private final List<StepLog<BarUpdate>> logs;
  private final List<Lock> fetchLocks;
  private final List<Reader> readers = new ArrayList<>();
  private @Nullable Request request;
  private volatile @Nullable FencelineException failure;

  MirroredSeries(Series series, int partitionCount) {
    this.series = series;
    logs = Stream.generate(StepLog<BarUpdate>::new).limit(partitionCount).toList();
    fetchLocks = Stream.<Lock>generate(ReentrantLock::new).limit(partitionCount).toList();
  }

  synchronized Reader addReader(
      FlowDescriptor flow,
      int aggregateIndex,
      ContentHash aggregateId,
      Demand demand,
      int retainedStepCount) {
    readers.add(new Reader(this, flow, aggregateIndex, aggregateId, demand, retainedStepCount));
    updateRequest();
    return readers.getLast();
  }

  /** Returns whether any reader is left. */
  synchronized boolean removeReader(Reader reader) {
    readers.remove(reader);
    if (!readers.isEmpty()) {
      updateRequest();
    }
    return !readers.isEmpty();
  }

  synchronized Request getRequest() {
    return requireNonNull(request);
  }

  /** Returns the merged demand of its readers. */
  Demand getDemand() {
    return getRequest().demand;
  }

  StepLog<BarUpdate> getLog(int partitionIndex) {
    return logs.get(partitionIndex);
  }

  /** Returns the lock under which one stream fetches what several may lack. */
  Lock getFetchLock(int partitionIndex) {
    return fetchLocks.get(partitionIndex);
  }

  /** Returns the oldest step that a reader has yet to read, or the maximum. */
  synchronized long findUnreadStep() {
    long unreadStep = Long.MAX_VALUE;
    for (Reader reader : readers) {
      unreadStep = Math.min(unreadStep, reader.unreadStep);
    }
    return unreadStep;
  }

  synchronized void trimLog(int partitionIndex, long maxByteCount) {
    getLog(partitionIndex)
        .trimEntries(getRequest().message.retainedStepCount(), findUnreadStep(), maxByteCount);
  }

  List<StepLog<BarUpdate>> listLogs() {
    return logs;
  }

  void fail(FencelineException cause) {
    failure = cause;
  }

  @Nullable FencelineException getFailure() {
    return failure;
  }

  private void updateRequest() {
    Reader first = readers.getFirst();
    Demand demand = first.demand;
    for (Reader reader : readers) {
      demand = demand.merge(reader.demand);
    }
    var message =
        new SeriesRequest(
            first.definitionHash,
            first.aggregateId,
            series.owner() == null,
            demand.keys() == null,
            Demand.roundStepCount(demand.horizon()),
            Demand.roundStepCount(
                readers.stream().mapToInt(reader -> reader.retainedStepCount).max().orElseThrow()));
    request = new Request(message, first, demand);
  }
}
