package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.transport.Transport;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Presents ranges of a flow's published windows as segments, which exist only in workers' caches.
 * The times in a reference's statistics are exact, and its counts are estimates. Thread-safe.
 */
public final class FlowSegments {
  private static final String RESOURCE_PREFIX = "windows/";
  static final int TARGET_BYTE_COUNT = 4 << 20;
  static final int MAX_PUBLICATION_COUNT = 256;
  private static final int ASSUMED_ROW_BYTE_COUNT = 16;
  private static final int HEADER_BYTE_COUNT = 2 * Integer.BYTES;

  private record ListingKey(Upstream upstream, FlowOrigin origin, WindowRange windows) {}

  private final GateClient gate;
  private final BlobClient blobs;
  private final Transport transport;
  private final Semaphore conversionPermits = new Semaphore(4, true);
  private final SingleFlightCache<ListingKey, List<SegmentRef>> listings;

  /** Saves a live stream the listing of a publication that it has just been given. */
  private final Cache<BlobId, List<Publication>> recentPublications =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(1_000)
          .expireAfterWrite(Duration.ofSeconds(5))
          .build();

  public FlowSegments(GateClient gate, BlobClient blobs, Transport transport) {
    this.transport = transport;
    this.gate = gate;
    this.blobs = blobs;
    listings =
        new SingleFlightCache<>(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(20_000)
                .weigher((ListingKey _, List<SegmentRef> segments) -> 20 + segments.size())
                .build(),
            key ->
                createSegments(
                    key.upstream(), key.origin(), listPublications(key.origin(), key.windows())));
  }

  /** Returns the segments of {@code windows}, all of which must be published or previewed. */
  public List<SegmentRef> getSegments(RunSpec reader, Upstream upstream, WindowRange windows) {
    var key = new ListingKey(upstream, FlowOrigin.of(upstream.getFlowId(), reader), windows);
    return Futures.await(listings.getValue(key));
  }

  /** Returns the segments of contiguous {@code publications}. */
  public List<SegmentRef> createSegments(Upstream upstream, List<Publication> publications) {
    return createSegments(upstream, new FlowOrigin(upstream.getFlowId(), null, null), publications);
  }

  private List<SegmentRef> createSegments(
      Upstream upstream, FlowOrigin origin, List<Publication> publications) {
    var segments = new ArrayList<SegmentRef>();
    var group = new ArrayList<Publication>();
    long byteCount = 0;
    for (Publication publication : publications) {
      WindowRange windows = publication.windows();
      // A compressed blob can be far smaller than its rows.
      long windowByteCount =
          Math.max(estimateWindowByteCount(publication), upstream.getBinding().windowByteCount());
      for (long start = windows.start(); start < windows.end(); ) {
        long end =
            Math.min(
                windows.end(),
                start + Math.ceilDiv(TARGET_BYTE_COUNT - byteCount, windowByteCount));
        group.add(publication.clipTo(new WindowRange(start, end)));
        byteCount += (end - start) * windowByteCount;
        start = end;
        if (byteCount >= TARGET_BYTE_COUNT
            || group.size() == MAX_PUBLICATION_COUNT
            || end == publications.getLast().windows().end()) {
          segments.add(
              createSegment(
                  upstream,
                  origin,
                  List.copyOf(group),
                  Math.clamp(byteCount, 1, BlobRef.MAX_BYTE_COUNT)));
          group.clear();
          byteCount = 0;
        }
      }
    }
    return segments;
  }

  /** Reads a stored blob, or creates the content of one of this class's. */
  public byte[] readBlob(BlobRef blob) {
    if (!isDerived(blob)) {
      return blobs.read(blob);
    }
    BlobId id = blob.blobId();
    FlowOrigin origin = FlowOrigin.parse(id.resource().substring(RESOURCE_PREFIX.length()));
    var windows = new WindowRange(id.fenceToken(), id.part());
    conversionPermits.acquireUninterruptibly();
    try {
      return convertWindows(
          origin, recentPublications.get(id, _ -> listPublications(origin, windows)));
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob()) {
        throw e;
      }
      // A roll-up has replaced a publication.
      return convertWindows(origin, listPublications(origin, windows));
    } finally {
      conversionPermits.release();
    }
  }

  /** Opens what {@link #readBlob} returned for {@code reference}. */
  static Segment openSegment(MemorySegment content, SegmentRef reference, Runnable verifier) {
    SegmentStatistics estimate = reference.statistics();
    if (!isDerived(reference.blob())) {
      return Segment.open(content, estimate, verifier);
    }
    ByteBuffer header = content.asSlice(0, HEADER_BYTE_COUNT).asByteBuffer();
    int rowCount = header.getInt();
    var statistics =
        new SegmentStatistics(
            rowCount,
            header.getInt(),
            estimate.minEventTime(),
            estimate.maxEventTime(),
            estimate.minKnownTime(),
            estimate.maxKnownTime(),
            0,
            rowCount - 1L);
    return Segment.open(content.asSlice(HEADER_BYTE_COUNT), statistics, verifier);
  }

  private static boolean isDerived(BlobRef blob) {
    return blob.blobId().resource().startsWith(RESOURCE_PREFIX);
  }

  private static long estimateWindowByteCount(Publication publication) {
    WindowRange blobWindows =
        publication.provenance() == null
            ? publication.windows()
            : publication.provenance().windows();
    return Math.ceilDiv(publication.blob().byteCount(), blobWindows.getWindowCount());
  }

  private SegmentRef createSegment(
      Upstream upstream, FlowOrigin origin, List<Publication> publications, int byteCount) {
    long start = publications.getFirst().windows().start();
    long end = publications.getLast().windows().end();
    SegmentRef segment = createReference(upstream.getSchedule(), origin, start, end, byteCount);
    recentPublications.put(segment.blob().blobId(), publications);
    return segment;
  }

  /** Returns the segment of the windows [start, end), which are also its ordinals. */
  static SegmentRef createReference(
      Schedule schedule, FlowOrigin origin, long start, long end, int byteCount) {
    var id = new BlobId(GroupId.CATALOG, RESOURCE_PREFIX + origin, start, end);
    int rowCount = Math.ceilDiv(byteCount, ASSUMED_ROW_BYTE_COUNT);
    return new SegmentRef(
        new BlobRef(id, ContentHash.of(id.toString()), byteCount, List.of()),
        new SegmentStatistics(
            rowCount,
            (int) Math.ceilDiv(rowCount, end - start),
            schedule.getWindowEnd(start),
            schedule.getWindowEnd(end - 1),
            schedule.getAsOfTime(start),
            schedule.getAsOfTime(end - 1),
            start,
            end - 1));
  }

  /** Never lets a reader pass a gap. */
  private List<Publication> listPublications(FlowOrigin origin, WindowRange windows) {
    List<Publication> publications = origin.listPublications(gate, transport, windows);
    if (publications.stream().mapToLong(each -> each.windows().getWindowCount()).sum()
        != windows.getWindowCount()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "Windows %s of the input flow %s are not all published"
              .formatted(windows, origin.flowId()));
    }
    return publications;
  }

  private byte[] convertWindows(FlowOrigin origin, List<Publication> publications) {
    List<ResultBlob> results =
        origin
            .readBlobs(
                blobs, transport, publications.stream().map(Publication::getResultBlob).toList())
            .stream()
            .map(ResultBlob::open)
            .toList();
    long firstWindow = publications.getFirst().windows().start();
    RecordBatchBuilder records =
        Upstream.createBuilder(results.getFirst().readWindow(firstWindow).columnNames());
    for (int index = 0; index < results.size(); index++) {
      WindowRange windows = publications.get(index).windows();
      for (long window = windows.start(); window < windows.end(); window++) {
        Upstream.addRecords(records, results.get(index).readWindow(window));
      }
    }
    EncodedSegment segment = SegmentWriter.write(records.build());
    return ByteBuffer.allocate(HEADER_BYTE_COUNT + segment.bytes().length)
        .putInt(segment.statistics().rowCount())
        .putInt(segment.statistics().keyCount())
        .put(HEADER_BYTE_COUNT, segment.bytes())
        .array();
  }
}
