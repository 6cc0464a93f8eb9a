package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.engine.bars.fold.BarRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Moves one dataset's rows into its view as they become known, and out of it. Not thread-safe. */
final class LiveDataset {
  /** The rows before the recent ones that each key starts with, if a scan looks back. */
  private static final int EARLIER_ROW_COUNT = 8;

  /** A key with more recent rows stays in the archive, because loading them has no reservation. */
  private static final int MAX_LOADED_ROW_COUNT = 1 << 16;

  /** A longer bar is folded from the archive. */
  private static final long MAX_RECENT_BAR_DURATION = 65 * Times.SECOND;

  /** Above this, the pages keep only what the archive lacks, as in a burst. */
  private static final long MAX_RECENT_BYTE_COUNT = 256 << 20;

  /** A replay's archive lists the segments that become known this far ahead. */
  private static final long ARCHIVE_LEAD = 2 * Times.MINUTE;

  private final String name;
  private final AggregatorContext context;
  private final DatasetView view;
  private final List<PendingSegment> pendingSegments = new ArrayList<>();

  /** How long before a bar's start each scan reads. */
  private final Map<LiveScan, Long> reaches = new LinkedHashMap<>();

  private Recording recording;
  private LiveScan[] scans = {};
  private int keptPageCount;
  private long appliedRowCount;

  /** The greatest event time at which a changed record concerns a scan. */
  private long foldedTime;

  /** Archived rows up to this event time are not stored. */
  private long skippedTime;

  /** Loads the rows that are known by {@code time} and not archived. */
  LiveDataset(
      String name,
      ViewCoverage coverage,
      Recording recording,
      long time,
      AggregatorContext context,
      AggregatorStrings strings) {
    if (recording.expiryTime() > coverage.expiryTime()) {
      throw new IllegalArgumentException(
          "The recording starts after expiryTime=%d, but the view after %d"
              .formatted(recording.expiryTime(), coverage.expiryTime()));
    }
    this.name = name;
    this.context = context;
    this.recording = recording;
    var archive = new RecordArchive(limitRecording(time), coverage.expiryTime(), context, null);
    view = new DatasetView(coverage, archive, time, context, strings);
    readRecording(archive.getArchivedTime(), Long.MAX_VALUE, view::addVersions);
  }

  Recording getRecording() {
    return recording;
  }

  DatasetView getView() {
    return view;
  }

  /** Returns the number of versions that it has applied since the last call. */
  long takeAppliedRowCount() {
    long count = appliedRowCount;
    appliedRowCount = 0;
    return count;
  }

  void addScan(LiveScan scan, long reach) {
    reaches.put(scan, reach);
    scans = reaches.keySet().toArray(LiveScan[]::new);
  }

  void removeScan(LiveScan scan) {
    reaches.remove(scan);
    scans = reaches.keySet().toArray(LiveScan[]::new);
  }

  /** Loads the archived rows that the scans' next bars read, and marks their pending revisions. */
  void prepareScans() {
    long firstTime = Long.MAX_VALUE;
    long lastAsOfTime = Long.MAX_VALUE;
    long releasedTime = Long.MIN_VALUE;
    for (Map.Entry<LiveScan, Long> reach : reaches.entrySet()) {
      LiveScan scan = reach.getKey();
      firstTime =
          Math.min(
              firstTime, Schedule.subtractSaturating(scan.getNextBarStart(), reach.getValue()));
      lastAsOfTime = Math.min(lastAsOfTime, scan.getLastAsOfTime());
      releasedTime = Math.max(releasedTime, scan.getFoldedTime());
    }
    view.getArchive().discoverKeys(firstTime, Long.MAX_VALUE, view.getTime());
    BitSet slots = view.getSelection().listSlots(context.keys());
    view.boundLaterSlots(slots.length(), firstTime);
    loadRecentRows(slots, Schedule.subtractSaturating(view.getTime(), findOpenDuration()));
    foldedTime = releasedTime;
    readRecording(lastAsOfTime, releasedTime, this::markChanges);
    keptPageCount = view.getPool().getUsedPageCount();
  }

  /**
   * Lets the view drop what {@code newRecording} has archived, unless that lacks rows of the view.
   */
  void updateRecording(Recording newRecording) {
    if (newRecording.expiryTime() > view.getExpiryTime()) {
      return;
    }
    long archivedTime = Math.max(recording.archivedTime(), newRecording.archivedTime());
    KeyTails tails =
        newRecording.tails().snapshots().isEmpty() ? recording.tails() : newRecording.tails();
    recording =
        new Recording(newRecording.segments(), archivedTime, tails, newRecording.expiryTime());
    replaceArchive(view.getTime());
  }

  /** Starts to apply the rows that become known up to {@code time}. */
  void startAdvance(long time) {
    long expiryTime = Long.MAX_VALUE;
    foldedTime = Long.MIN_VALUE;
    for (Map.Entry<LiveScan, Long> reach : reaches.entrySet()) {
      expiryTime =
          Math.min(expiryTime, reach.getKey().findExpiryTime(reach.getValue(), view.getTime()));
      foldedTime = Math.max(foldedTime, reach.getKey().getFoldedTime());
    }
    view.expireThrough(expiryTime);
    if (view.getArchive().getArchivedTime() < Math.min(time, recording.archivedTime())) {
      replaceArchive(time);
    }
    long recentTime = findRecentTime(time);
    skippedTime = recentTime > view.getTime() ? recentTime : Long.MIN_VALUE;
    pendingSegments.forEach(segment -> segment.drainRows(time, view, this::applyVersions));
    pendingSegments.removeIf(PendingSegment::isEmpty);
  }

  /** Applies the rows that become known up to {@code time}, and keeps the later ones pending. */
  void addSegment(Segment segment, long time) {
    var pending = new PendingSegment(segment, view.getTime(), context.keys());
    pending.drainRows(time, view, this::applyVersions);
    if (!pending.isEmpty()) {
      pendingSegments.add(pending);
    }
  }

  /**
   * Frees pages if they have grown by {@code fraction} and {@code minPageCount} since the last
   * time.
   */
  void trimIfGrown(double fraction, int minPageCount) {
    PagePool pool = view.getPool();
    if (pool.getUsedPageCount() > minPageCount + (1 + fraction) * keptPageCount) {
      view.trimPages(findRecentTime(view.getTime()));
      if (pool.getUsedByteCount() > getMaxRecentByteCount()) {
        view.trimPages(Schedule.subtractSaturating(view.getTime(), findOpenDuration()));
      }
      keptPageCount = pool.getUsedPageCount();
    }
  }

  private double getMaxRecentByteCount() {
    return (double) MAX_RECENT_BYTE_COUNT
        * Math.max(1, context.revisionRetention() / AggregatorContext.DEFAULT_REVISION_RETENTION);
  }

  /** Returns the event time after which rows stay in memory when the view is as of {@code time}. */
  private long findRecentTime(long time) {
    return Schedule.subtractSaturating(time, findOpenDuration() + context.revisionRetention());
  }

  /** Returns how long a bar stays in memory before its first release. */
  private long findOpenDuration() {
    long duration = Arrays.stream(scans).mapToLong(LiveScan::getOpenDuration).max().orElse(0);
    return Math.min(duration, MAX_RECENT_BAR_DURATION);
  }

  private Recording limitRecording(long time) {
    long archivedTime =
        Math.min(recording.archivedTime(), BarRange.addSaturating(time, ARCHIVE_LEAD));
    return new Recording(
        recording.segments(), archivedTime, recording.tails(), recording.expiryTime());
  }

  private void replaceArchive(long time) {
    RecordArchive archive = view.getArchive();
    archive.endReads();
    view.setArchive(
        new RecordArchive(limitRecording(time), view.getExpiryTime(), context, archive));
  }

  /**
   * Passes on the recorded rows that are known after {@code knownTime}, some only if they may be up
   * to {@code eventTime}.
   */
  private void readRecording(long knownTime, long eventTime, RowDecoder.VersionSink sink) {
    recording.segments().stream()
        .filter(segment -> segment.statistics().maxKnownTime() > knownTime)
        .filter(segment -> segment.statistics().minKnownTime() <= view.getTime())
        .filter(segment -> segment.statistics().overlapsEventTimes(view.getExpiryTime(), eventTime))
        .filter(_ -> knownTime < view.getTime())
        .sorted(Comparator.comparingLong(segment -> segment.statistics().maxEventTime()))
        .forEach(segment ->
            new PendingSegment(context.loader().load(segment), knownTime, context.keys())
                .drainRows(view.getTime(), view, sink));
  }

  private void loadRecentRows(BitSet slots, long recentTime) {
    boolean looksBack = reaches.values().stream().anyMatch(reach -> reach > 0);
    var reader = new ArchiveReader(view);
    int fieldCount = view.getPool().getFieldCount();
    var runs = new VersionRuns(fieldCount);
    for (int slot : slots.stream().toArray()) {
      long afterTime = Math.max(recentTime, view.getExpiryTime());
      if (looksBack) {
        afterTime = reader.findCutoffTime(slot, view.getExpiryTime(), afterTime, EARLIER_ROW_COUNT);
      }
      if (afterTime < view.getCompleteAfterTime(slot)
          && reader.findRuns(slot, afterTime, Long.MAX_VALUE) <= MAX_LOADED_ROW_COUNT) {
        runs.clear();
        reader.readFoundRuns(runs);
        long[] fields = new long[runs.getRowCount() * fieldCount];
        int[] rowSlots = new int[runs.mergeInto(fields, 0)];
        Arrays.fill(rowSlots, slot);
        view.addVersions(rowSlots, fields, rowSlots.length);
        view.setCompleteAfterTime(slot, afterTime);
      }
    }
  }

  /** Reports the changes to the scans before the view applies them. */
  private void applyVersions(int[] slots, long[] fields, int versionCount) {
    appliedRowCount += versionCount;
    markChanges(slots, fields, versionCount);
    boolean hasArchivedRows = view.getArchive().getArchivedTime() > view.getTime();
    view.addVersions(
        slots, fields, hasArchivedRows ? skipOldRows(slots, fields, versionCount) : versionCount);
  }

  private void markChanges(int[] slots, long[] fields, int versionCount) {
    int fieldCount = view.getPool().getFieldCount();
    for (int index = 0; index < versionCount; index++) {
      long eventTime = fields[index * fieldCount + EVENT_TIME];
      if (eventTime <= foldedTime) {
        for (LiveScan scan : scans) {
          scan.markChanged(name, slots[index], eventTime);
        }
      }
    }
  }

  /** Removes the rows that will be read from the archive, and returns the count of the others. */
  private int skipOldRows(int[] slots, long[] fields, int versionCount) {
    int fieldCount = view.getPool().getFieldCount();
    long archivedTime = view.getArchive().getArchivedTime();
    int count = 0;
    for (int index = 0; index < versionCount; index++) {
      long eventTime = fields[index * fieldCount + EVENT_TIME];
      long completeAfterTime = view.getCompleteAfterTime(slots[index]);
      if (eventTime > Math.max(skippedTime, completeAfterTime)
          || fields[index * fieldCount + KNOWN_TIME] > archivedTime) {
        if (count < index) {
          System.arraycopy(fields, index * fieldCount, fields, count * fieldCount, fieldCount);
        }
        slots[count++] = slots[index];
      } else if (eventTime > completeAfterTime) {
        view.setCompleteAfterTime(slots[index], eventTime);
      }
    }
    return count;
  }
}
