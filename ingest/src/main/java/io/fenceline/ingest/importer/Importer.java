package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.cluster.RequestFence;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.keys.KeySpellingCheck;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives files and appends them to a dataset in one commit. Thread-safe. */
public final class Importer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Importer.class);
  private static final int MAX_CONCURRENT_IMPORT_COUNT = 6;
  private static final Duration ADMISSION_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_ATTEMPT_COUNT = 50;
  private static final int MAX_FAULT_COUNT = 3;
  private static final int MAX_UNLOCKED_CONFLICT_COUNT = 2;

  /** Failures after which the received files can be processed again under a new lease. */
  private static final Set<ErrorCode> RECOVERABLE_FAULTS =
      Set.of(ErrorCode.STALE_FENCE_TOKEN, ErrorCode.STALE_STORE_EPOCH);

  private final IngestContext context;
  private final IntPredicate isAtLeast;
  private final KeySpellingCheck keyCheck;
  private final ImportLocks locks;
  private final LegacyRowRegistry legacyRows;
  private final Function<String, Optional<Calendar>> calendars;
  private final Function<String, Optional<String>> calendarZones;
  private final Semaphore importPermits = new Semaphore(MAX_CONCURRENT_IMPORT_COUNT, true);

  /**
   * {@code isAtLeast} tells whether the cluster has a feature level. {@code calendars} and {@code
   * calendarZones} are those of {@link TimeContext}.
   */
  public Importer(
      IngestContext context,
      IntPredicate isAtLeast,
      Function<String, Optional<Calendar>> calendars,
      Function<String, Optional<String>> calendarZones) {
    this.calendarZones = calendarZones;
    this.calendars = calendars;
    this.isAtLeast = isAtLeast;
    this.context = context;
    keyCheck = new KeySpellingCheck(context);
    legacyRows = new LegacyRowRegistry(context);
    locks = new ImportLocks(context);
  }

  public ImportResult importFiles(
      ImportRequest request, ImportAuthority authority, InputStream body) throws IOException {
    long earlierRowCount =
        RequestFence.readBeforeLaterRequests(() -> context.findDataset(request.dataset()))
            .map(info -> info.statistics().rowCount())
            .orElse(0L);
    try (ScratchSpace uploadSpace = context.workspace().createScratchSpace();
        var receiver = new UploadReceiver(body, uploadSpace)) {
      List<Upload> uploads = receiver.receiveFiles(request);
      return runAttempts(request, authority, uploads, uploadSpace, earlierRowCount);
    }
  }

  private ImportResult runAttempts(
      ImportRequest request,
      ImportAuthority authority,
      List<Upload> uploads,
      ScratchSpace uploadSpace,
      long earlierRowCount) {
    int faultCount = 0;
    int conflictCount = 0;
    Set<String> typeNotes = new LinkedHashSet<>();
    for (int attemptCount = 1; ; attemptCount++) {
      Supplier<ImportResult> attempt =
          () ->
              new ImportAttempt(
                      context,
                      isAtLeast.test(FeatureLevel.RELEASE_0_7),
                      keyCheck,
                      request,
                      uploads,
                      authority,
                      createTimeContext(),
                      legacyRows,
                      earlierRowCount,
                      typeNotes)
                  .importFiles(uploadSpace);
      try {
        if (conflictCount < MAX_UNLOCKED_CONFLICT_COUNT && !locks.isLocked(request.dataset())) {
          return runWithPermit(uploads, attempt);
        }
        // A slow client must not hold the lock.
        uploads.forEach(upload -> Futures.await(upload.contentHash()));
        return locks.runLocked(request.dataset(), () -> runWithPermit(uploads, attempt));
      } catch (FencelineException e) {
        // A damaged upload is not the user's error, and only sending it again can help.
        uploadSpace.verifyBlocks();
        boolean isFault =
            RECOVERABLE_FAULTS.contains(e.getErrorCode()) || e.getErrorCode().isMissingBlob();
        faultCount += isFault ? 1 : 0;
        if ((!isFault && e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT)
            || faultCount > MAX_FAULT_COUNT
            || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        conflictCount += isFault ? 0 : 1;
        LOGGER.info("Restarting the import into {}: {}", request.dataset(), e.getMessage());
      }
    }
  }

  /** An import that waits for its dataset's lock must hold no permit. */
  private ImportResult runWithPermit(List<Upload> uploads, Supplier<ImportResult> attempt) {
    // Only an idle gateway decodes during an upload, so that slow clients leave permits free.
    if (importPermits.availablePermits() < MAX_CONCURRENT_IMPORT_COUNT) {
      uploads.forEach(upload -> Futures.await(upload.contentHash()));
    }
    acquirePermit();
    try {
      return attempt.get();
    } finally {
      importPermits.release();
    }
  }

  private TimeContext createTimeContext() {
    return new TimeContext(context.node().getTimeSource().getWallNanos(), calendars, calendarZones);
  }

  private void acquirePermit() {
    try {
      if (!importPermits.tryAcquire(ADMISSION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new FencelineException(
            ErrorCode.OVERLOADED,
            "The gateway is busy with %d other imports".formatted(MAX_CONCURRENT_IMPORT_COUNT));
      }
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
  }
}
