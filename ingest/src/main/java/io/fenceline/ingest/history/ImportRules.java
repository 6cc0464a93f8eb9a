package io.fenceline.ingest.history;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.KnownTimeRule;
import io.fenceline.ingest.table.SourceFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The validated options of one import. */
record ImportRules(ReadOptions options, @Nullable Long knownDelayNanos, @Nullable Repeats repeats) {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,18})(ms|s|m|h|d)");
  private static final long MAX_DELAY = 36_500 * Times.DAY;

  static ImportRules of(ImportRequest request) {
    String knownDelay = request.knownDelay();
    if (knownDelay != null && request.repeats() == Repeats.REVISIONS) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--known-delay cannot be combined with --repeats revisions: it would date a revision as"
              + " early as its original. Revisions need a --known-time column");
    }
    return new ImportRules(
        ReadOptions.orDefault(request.options()),
        knownDelay == null ? null : parseDelay(knownDelay),
        request.repeats());
  }

  KnownTimeRule selectKnownTimeRule(SourceFile file, ColumnMapping mapping, long frontier) {
    boolean hasColumn = mapping.knownTimeIndex() >= 0;
    if (knownDelayNanos == null && !hasColumn) {
      throw file.createError(
          "there is no known_time column, and known time is never invented. Name the column with"
              + " --known-time, or state how long after its event time a row was known, as in"
              + " --known-delay 1d");
    }
    if (knownDelayNanos != null && hasColumn) {
      throw file.createError(
          "--known-delay would replace the recorded times in column '%s'; omit it"
              .formatted(mapping.names().get(mapping.knownTimeIndex())));
    }
    return knownDelayNanos == null
        ? new KnownTimeRule.Recorded(frontier)
        : new KnownTimeRule.Delayed(knownDelayNanos, frontier);
  }

  /** Identifies a file within a dataset. Its name counts only where it supplies the key. */
  ContentHash computeFileId(Upload upload) {
    ContentHash contentHash = Futures.await(upload.contentHash());
    return options.keyFromFilename()
        ? ContentHash.of(contentHash + ColumnMapping.getFileKey(upload.file().name()))
        : contentHash;
  }

  private static long parseDelay(String text) {
    Matcher matcher = DURATION.matcher(text);
    if (matcher.matches()) {
      long unit =
          switch (matcher.group(2)) {
            case "ms" -> Times.MILLISECOND;
            case "s" -> Times.SECOND;
            case "m" -> Times.MINUTE;
            case "h" -> Times.HOUR;
            default -> Times.DAY;
          };
      long count = Long.parseLong(matcher.group(1));
      if (count <= MAX_DELAY / unit) {
        return count * unit;
      }
    }
    throw new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Invalid --known-delay '%s': expected an integer and ms, s, m, h or d, from 0s to 36500d"
            .formatted(text));
  }
}
