package io.fenceline.worker.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.worker.live.PartitionProtocol.Failure;
import io.fenceline.worker.live.PartitionProtocol.FetchMode;
import io.fenceline.worker.live.PartitionProtocol.FetchSteps;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import io.fenceline.worker.live.PartitionProtocol.PollSteps;
import io.fenceline.worker.live.PartitionProtocol.Reply;
import io.fenceline.worker.live.PartitionProtocol.StepRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one partition on two hosts at once, and takes each step from the first that has it. So a
 * host that is killed, paused or slow delays nothing. Thread-safe.
 *
 * <p>Every worker chooses the first two hosts of the same ranking that have not failed. Hosts that
 * it no longer chooses are followed until the chosen ones have been current for a while.
 */
final class PartitionClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionClient.class);
  private static final int HOST_COUNT = 2;
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  /** A host is current if it is no further behind the other. */
  private static final long MAX_CURRENT_LAG = 1500 * Times.MILLISECOND;

  /** A new process is slow until its code is compiled. */
  private static final long HANDOVER_NANOS = 10 * Times.SECOND;

  private static final int MAX_FETCH_FAILURE_COUNT = 20;

  private final PartitionId partition;
  private final Peers peers;
  private final FeedMirror mirror;
  private final Map<NodeInfo, HostLink> linksByNode = new HashMap<>();

  /** In the order of the ranking. */
  private volatile List<HostLink> links = List.of();

  PartitionClient(PartitionId partition, Peers peers, FeedMirror mirror) {
    this.partition = partition;
    this.peers = peers;
    this.mirror = mirror;
  }

  /** Chooses hosts until the mirror is closed. */
  void maintainLinks() {
    while (!mirror.isClosed()) {
      try {
        chooseHosts(peers.rankWorkers(partition));
      } catch (FencelineException e) {
        LOGGER.info("Cannot list the workers: {}", e.getMessage());
      }
      Futures.sleep(CHECK_INTERVAL);
    }
    links.forEach(link -> link.isClosed = true);
  }

  /**
   * Adds a prefix of {@code range} to the series' log.
   *
   * @param mayCompute whether a host may compute it from the recording
   */
  void fetchSteps(
      MirroredSeries series, StepRange range, boolean mayCompute, BooleanSupplier isCancelled) {
    repeatRequests(
        isCancelled,
        candidates -> {
          long asOfTime = series.series.getAsOfTime(range.firstStep());
          boolean isLost = true;
          HostLink computer = chooseComputer(candidates);

          for (HostLink link : candidates) {
            Reply reply = requestSteps(link, series, range, FetchMode.RETAINED);
            if (!reply.steps().isEmpty()) {
              return reply;
            }
            isLost &= reply.time() >= asOfTime;
            // Its fold can make a host fall behind, but the other one must not repeat that fold.
            computer = reply.isFolding() ? link : computer;
          }
          if (isLost && !mayCompute) {
            throw new FencelineException(
                ErrorCode.OVERLOADED, "The hosts no longer have step " + range.firstStep());
          }
          FetchMode mode = mayCompute ? FetchMode.COMPUTE : FetchMode.PROBE;
          Reply reply = requestSteps(computer, series, range, mode);
          return reply.steps().isEmpty() ? null : reply;
        });
  }

  /**
   * Chooses the host that folds past steps. All workers must agree, or both hosts would fold them.
   * It is the first, unless that is still loading beside one that has long been current.
   */
  private static HostLink chooseComputer(List<HostLink> candidates) {
    HostLink preferred = candidates.getFirst();
    return preferred.isCurrent
        ? preferred
        : candidates.stream().filter(PartitionClient::isSettled).findFirst().orElse(preferred);
  }

  private static boolean isSettled(HostLink link) {
    return System.nanoTime() - link.lastBehindNanos > HANDOVER_NANOS;
  }

  /** Waits until a host computes the series, and returns the time after which it does. */
  long awaitCoverage(MirroredSeries series, BooleanSupplier isCancelled) {
    return repeatRequests(
            isCancelled,
            candidates -> {
              var range = new StepRange(0, 0, 0, 0);
              return candidates.stream()
                  .map(link -> requestSteps(link, series, range, FetchMode.PROBE))
                  .filter(reply -> reply.time() > Long.MIN_VALUE)
                  .findFirst()
                  .orElse(null);
            })
        .time();
  }

  /** Calls {@code attempt} with the working hosts in order until it returns a reply. */
  private Reply repeatRequests(
      BooleanSupplier isCancelled, Function<List<HostLink>, @Nullable Reply> attempt) {
    List<HostLink> failedLinks = new ArrayList<>();
    while (!isCancelled.getAsBoolean()) {
      List<HostLink> candidates = links.stream().filter(link -> link.failure == null).toList();
      if (!failedLinks.containsAll(candidates)) {
        candidates = candidates.stream().filter(link -> !failedLinks.contains(link)).toList();
      }

      try {
        Reply reply = candidates.isEmpty() ? null : attempt.apply(candidates);
        if (reply != null) {
          return reply;
        }
        Futures.sleep(Duration.ofMillis(candidates.isEmpty() ? 20 : 1));
      } catch (HostFailure e) {
        failedLinks.add(e.link);
        if (failedLinks.size() == MAX_FETCH_FAILURE_COUNT) {
          throw e.cause;
        }
        Futures.sleep(CHECK_INTERVAL);
      }
    }
    throw new FencelineException(ErrorCode.CANCELLED, "The stream has ended");
  }

  /** A failure of a request that another host, or a later attempt, may not have. */
  private static final class HostFailure extends RuntimeException {
    private static final long serialVersionUID = 1;
    final transient HostLink link;
    final FencelineException cause;

    HostFailure(HostLink link, FencelineException cause) {
      super(cause);
      this.link = link;
      this.cause = cause;
    }
  }

  private Reply requestSteps(
      HostLink link, MirroredSeries series, StepRange range, FetchMode mode) {
    Reply reply;
    try {
      reply =
          link.requestSteps(
              List.of(series.getRequest()),
              mirror.getFlow(),
              interest -> new FetchSteps(interest, range, mode));
    } catch (FencelineException e) {
      throw new HostFailure(link, e);
    }
    if (reply.steps().isEmpty() && !reply.failures().isEmpty()) {
      throw toException(reply.failures().getFirst());
    }
    return reply;
  }

  private void chooseHosts(List<NodeInfo> ranked) {
    List<HostLink> kept = new ArrayList<>();
    int workingCount = 0;
    boolean isSettled = true;
    for (NodeInfo node : ranked) {
      HostLink link = linksByNode.get(node);
      if (workingCount < HOST_COUNT) {
        link = link == null ? startLink(node) : link;
        if (link.failure == null) {
          workingCount++;
          isSettled &= isSettled(link);
        }
        kept.add(link);
      } else if (link != null && !isSettled && link.failure == null) {
        kept.add(link);
      }
    }
    for (HostLink link : links) {
      // A worker that drains, or whose heartbeats are late, leaves the ranking.
      if (!ranked.contains(link.node) && !isSettled && link.failure == null) {
        kept.add(link);
      }
      link.isClosed = !kept.contains(link);
    }
    linksByNode.values().retainAll(kept);
    links = kept;
    if (kept.stream().map(link -> link.failure).allMatch(PartitionClient::failsStreams)) {
      mirror.failAllSeries(requireNonNull(kept.getFirst().failure));
    }
  }

  /** A stream whose hosts all lack memory ends its attempt, so that its run shows the reason. */
  private static boolean failsStreams(@Nullable FencelineException failure) {
    return failure != null
        && (!failure.getErrorCode().isRetryable()
            || failure.getErrorCode() == ErrorCode.OVERLOADED);
  }

  private HostLink startLink(NodeInfo node) {
    var link = new HostLink(node, partition, peers.transport(), mirror.getKeys());
    linksByNode.put(node, link);
    Thread.ofPlatform().daemon().name("live-poll").start(() -> pollHost(link));
    return link;
  }

  private void pollHost(HostLink link) {
    int index = partition.keys().index();
    while (!link.isClosed) {
      List<MirroredSeries.Request> series = mirror.listRequests();
      boolean isCurrent = false;
      try {
        Reply reply =
            link.requestSteps(
                series,
                mirror.getFlow(),
                interest -> new PollSteps(interest, mirror.getTime(index)));
        link.failure = null;

        mirror.advancePartition(index, reply.time());
        isCurrent =
            reply.time() > Schedule.subtractSaturating(mirror.getTime(index), MAX_CURRENT_LAG);
        for (Failure failure : reply.failures()) {
          mirror.failSeries(
              series.get(failure.seriesIndex()).first().mirrored, toException(failure));
        }
        if (!reply.steps().isEmpty()) {
          series.forEach(
              request -> request.first().mirrored.trimLog(index, mirror.getLogByteLimit()));
        }
      } catch (RuntimeException e) {
        if (link.failure == null) {
          LOGGER.info(
              "Cannot follow a live partition on {}: {}", link.node.nodeId(), e.getMessage());
        }
        link.failure = FencelineException.from(e);

        Futures.sleep(RETRY_INTERVAL);
      }
      link.isCurrent = isCurrent;
      if (!isCurrent) {
        link.lastBehindNanos = System.nanoTime();
      }
    }
  }

  private static FencelineException toException(Failure failure) {
    return new FencelineException(failure.errorCode(), failure.message());
  }
}
