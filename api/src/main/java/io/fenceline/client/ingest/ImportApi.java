package io.fenceline.client.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.Records;
import io.fenceline.core.record.Schema;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HTTP operations that append history to a dataset and compact it. */
public final class ImportApi {
  public static final Endpoint<ImportRequest, ImportResult> IMPORT =
      Endpoint.post(
              "/v1/datasets/{dataset}/import",
              Permission.IMPORT,
              "Append files of history to a dataset atomically",
              ImportRequest.class,
              ImportResult.class)
          .withUpload()
          .withReadTimeout(Duration.ofHours(1));

  public static final Endpoint<CompactRequest, CompactResult> COMPACT =
      Endpoint.post(
              "/v1/datasets/{dataset}/compact",
              Permission.IMPORT,
              "Merge a dataset's small segments now",
              CompactRequest.class,
              CompactResult.class)
          .withReadTimeout(Duration.ofHours(1));

  public static final Endpoint<SpecsRequest, SourceSpecList> LIST_SPECS =
      Endpoint.get(
          "/v1/datasets/{dataset}/specs",
          Permission.READ,
          "List the stored specifications of a dataset's sources",
          SpecsRequest.class,
          SourceSpecList.class);

  /** The unit in which the gateway stores and hashes a file. File ids depend on it. */
  public static final int BLOCK_BYTE_COUNT = 4 << 20;

  /** The Python client's name for a data frame in errors. It is no file's name. */
  private static final String FRAME_NAME = "frame";

  private ImportApi() {}

  /** Returns where a file that is sent tail first starts: at its last full block, or else at 0. */
  public static long findTailOffset(long byteCount) {
    return Math.max(0, byteCount / BLOCK_BYTE_COUNT - 1) * BLOCK_BYTE_COUNT;
  }

  public record SpecsRequest(String dataset) {}

  public record SourceSpecList(List<SourceSpec> specs) {}

  /**
   * How a dataset reads the files of one source.
   *
   * @param flags all of its settings, as the arguments of a shell command
   * @param options those that describe the cells, which a feed or a Kafka source can use too
   * @param layout null if release 0.6.0 stored it, until it has read another file
   */
  public record SourceSpec(
      String name,
      String flags,
      ReadOptions options,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Repeats repeats,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SourceLayout layout) {}

  /**
   * The properties of the file for which a specification's flags were given.
   *
   * @param isExport whether it starts with the five columns of an export
   * @param delimiter null unless it is delimited text
   * @param replacedHeader the normalized names that {@code column_names} replaced
   * @param fileKey the normalized key that {@code key_from_filename} gave it
   * @param ignoredColumns its normalized column names that {@code columns} left out
   * @param hasRecordId whether it has a column {@code record_id}
   */
  public record SourceLayout(
      boolean isExport,
      @Nullable String delimiter,
      List<String> replacedHeader,
      @Nullable String fileKey,
      List<String> ignoredColumns,
      boolean hasRecordId) {}

  public record CompactRequest(String dataset) {}

  public record CompactResult(int segmentCount) {}

  /** What a repeated (key, event_time) means in files without a record id column. */
  public enum Repeats {
    REVISIONS,
    RECORDS
  }

  /** Which of the revisions with one key, event time and known time is visible. */
  public enum Ties {
    LAST
  }

  /** What becomes of rows that equal stored ones under {@link Repeats#RECORDS}. */
  public enum Overlap {
    SKIP,
    KEEP
  }

  /** What a revision does to the columns that its file omits. */
  public enum MissingColumns {
    KEEP,
    NULL
  }

  /**
   * The body is one file, or with {@code bundle}, several: each a {@link BundleEntry} as a line of
   * JSON, followed by the file's bytes.
   *
   * @param fileName names a single file, for errors and {@code key_from_filename}
   * @param knownDelay a duration such as {@code 15m}, for files without known times
   * @param tailFirstByteCount the size of a single file whose bytes from {@link #findTailOffset} on
   *     precede the others. With its footer, the gateway can decode the file while it arrives
   * @param spec the name of the {@link SourceSpec} to read by, and to store this request's flags in
   */
  public record ImportRequest(
      String dataset,
      @Nullable String fileName,
      boolean bundle,
      @Nullable ReadOptions options,
      @Nullable String knownDelay,
      @Nullable Repeats repeats,
      boolean backfill,
      @Nullable Long tailFirstByteCount,
      @Nullable Ties ties,
      @Nullable Overlap overlap,
      @Nullable MissingColumns missingColumns,
      boolean sparse,
      boolean isPrivate,
      boolean stopStreams,
      @Nullable String spec) {
    /** Refuses {@code key_from_filename} for a body that has no file name. */
    public void checkFileName() {
      ReadOptions readOptions = ReadOptions.orDefault(options);
      if (!bundle && fileName == null) {
        readOptions.checkUnnamedSource("An upload without file_name");
      } else if (FRAME_NAME.equals(fileName) && readOptions.format() == InputFormat.ARROW) {
        readOptions.checkUnnamedSource("A data frame");
      }
    }

    public ImportRequest withSpec(@Nullable String value) {
      return Records.replaceComponent(this, "spec", value);
    }

    /** Lets a backfill stop the live streams that read the dataset. */
    public ImportRequest withStopStreams(boolean value) {
      return Records.replaceComponent(this, "stopStreams", value);
    }

    /** Returns the request for a single file that is sent tail first. */
    public ImportRequest withTailFirstFile(String name, long byteCount) {
      return Records.replaceComponent(
          withFileName(name).withBundle(false), "tailFirstByteCount", byteCount);
    }

    /** Creates the request for a bundle of files with the default column names. */
    public static ImportRequest of(String dataset) {
      return Records.createRecord(ImportRequest.class, dataset).withBundle(true);
    }

    public ImportRequest withFileName(@Nullable String value) {
      return Records.replaceComponent(this, "fileName", value);
    }

    public ImportRequest withBundle(boolean value) {
      return Records.replaceComponent(this, "bundle", value);
    }

    public ImportRequest withOptions(@Nullable ReadOptions value) {
      return Records.replaceComponent(this, "options", value);
    }

    public ImportRequest withKnownDelay(@Nullable String value) {
      return Records.replaceComponent(this, "knownDelay", value);
    }

    public ImportRequest withRepeats(@Nullable Repeats value) {
      return Records.replaceComponent(this, "repeats", value);
    }

    public ImportRequest withBackfill(boolean value) {
      return Records.replaceComponent(this, "backfill", value);
    }

    public ImportRequest withTies(@Nullable Ties value) {
      return Records.replaceComponent(this, "ties", value);
    }

    public ImportRequest withOverlap(@Nullable Overlap value) {
      return Records.replaceComponent(this, "overlap", value);
    }

    public ImportRequest withMissingColumns(@Nullable MissingColumns value) {
      return Records.replaceComponent(this, "missingColumns", value);
    }

    public ImportRequest withSparse(boolean value) {
      return Records.replaceComponent(this, "sparse", value);
    }

    public ImportRequest withPrivate(boolean value) {
      return Records.replaceComponent(this, "isPrivate", value);
    }
  }

  public record BundleEntry(String name, long byteCount) {}

  /**
   * The outcome of an import.
   *
   * @param rowCount the versions that this request added
   * @param skippedRowCount the rows that equal stored ones, and were not added again
   * @param skippedFiles the files whose content the dataset already had
   * @param columns the value columns of the added files
   * @param notes what the importer assumed or renamed
   * @param spec the specification that the import read by or stored, if any
   */
  public record ImportResult(
      String dataset,
      long rowCount,
      int fileCount,
      List<String> skippedFiles,
      List<Schema.Column> columns,
      List<String> notes,
      long skippedRowCount,
      @Nullable SourceSpec spec,
      boolean storedSpec) {
    public ImportResult withSpec(SourceSpec value, boolean isStored) {
      return Records.replaceComponent(
          Records.replaceComponent(this, "spec", value), "storedSpec", isStored);
    }
  }
}
