package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.FileTimes;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.mapping.TimeOptions;
import io.fenceline.ingest.mapping.TimeRules;
import io.fenceline.ingest.table.SourceFile;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of one import.
 *
 * @param repeats that of the request, or else of the dataset
 */
record ImportRules(
    ReadOptions options,
    TimeRules times,
    @Nullable Long knownDelayNanos,
    @Nullable Repeats repeats,
    boolean isRepeatsStated) {
  static ImportRules of(
      ImportRequest request, @Nullable Repeats datasetRepeats, TimeContext context) {
    String knownDelay = request.knownDelay();
    if (knownDelay != null && request.repeats() == Repeats.REVISIONS) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--known-delay cannot be combined with --repeats revisions: it would date a revision as"
              + " early as its original. Revisions need a --known-time column, --known-at or"
              + " --known-time-from-filename");
    }
    ReadOptions options = ReadOptions.orDefault(request.options());
    return new ImportRules(
        options,
        new TimeRules(options, context),
        knownDelay == null ? null : TimeOptions.parseDuration("--known-delay", knownDelay, false),
        request.repeats() == null ? datasetRepeats : request.repeats(),
        request.repeats() != null);
  }

  FileTimes createFileTimes(SourceFile file, ColumnMapping mapping) {
    return new FileTimes(times, mapping, times.selectKnownTimeRule(file, mapping, knownDelayNanos));
  }

  ContentHash computeFileId(Upload upload) {
    return new FileIds(upload, options).computeId(repeats == Repeats.REVISIONS);
  }
}
