package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file of any supported format in chunks of bounded size. Whatever a parser throws becomes
 * an {@code INVALID_INPUT} that names the file. Not thread-safe.
 */
public final class TableReader implements AutoCloseable {
  /** Precedes {@link #getSkippedRowCount}. */
  public static final String SKIPPED_ROWS_NOTE = "Rows with a --skip-prefix were skipped: ";

  /** A dataset's value columns, and those that an export adds. */
  static final int MAX_COLUMN_COUNT = 4096 + ReadOptions.DEFAULT_NAMES.size() + 1;

  private static final int MAX_CHUNK_CELL_COUNT = 1 << 20;
  private static final int PREFIX_BYTE_COUNT = 256;
  private static final String PARQUET_MAGIC = "PAR1";
  private static final Map<String, String> REFUSALS_BY_MAGIC =
      Map.of(
          "PK\3\4", "a ZIP archive inside another file. Extract its files",
          "\320\317\21\340", "a spreadsheet. Save it as CSV",
          "BZh", "a bzip2 file. Decompress it, or use gzip",
          "\3757zXZ", "an xz file. Decompress it, or use gzip",
          "(\265/\375", "a Zstandard file inside another file. Decompress it",
          "FEA1\0", "a Feather file of version 1. Write version 2");
  private static final Pattern JSON_START = Pattern.compile("[\\s\\[]*\\{");

  private final SourceFile file;
  private final InputFormat format;
  private final FormatReader reader;

  private TableReader(SourceFile file, InputFormat format, FormatReader reader) {
    this.file = file;
    this.format = format;
    this.reader = reader;
  }

  public static TableReader open(SourceFile file, ReadOptions options) {
    InputFormat format = options.format() == null ? readFormat(file) : options.format();
    boolean isPartitioned = !PartitionDirectories.parseValues(file.name()).isEmpty();
    try {
      FormatReader reader =
          switch (format) {
            case CSV -> new DelimitedReader(file, options);
            case JSONL -> new JsonLinesReader(file, options);
            case PARQUET -> new ParquetReader(file, options);
            case ARROW -> ArrowIpcReader.open(file, options);
            case NATIVE -> new NativeBatchReader(file);
          };
      return new TableReader(
          file, format, isPartitioned ? new PartitionReader(reader, file, options) : reader);
    } catch (IOException | RuntimeException e) {
      throw translateFailure(file, format, e);
    }
  }

  /**
   * Opens a table with one row for each of {@code messages}. Its errors start with {@code name}.
   */
  public static TableReader openMessages(
      String name, List<Message> messages, Schema datasetSchema, ReadOptions options) {
    var file = SourceFile.of(name, MessageReader.joinJson(messages));
    try {
      return new TableReader(
          file, InputFormat.JSONL, new MessageReader(file, messages, datasetSchema, options));
    } catch (IOException | RuntimeException e) {
      throw translateFailure(file, InputFormat.JSONL, e);
    }
  }

  /** Returns the format that a file's first bytes announce. */
  public static InputFormat identifyFormat(byte[] prefix) {
    String magic = new String(prefix, ISO_8859_1);
    if (magic.startsWith(PARQUET_MAGIC)) {
      return InputFormat.PARQUET;
    }
    if (magic.startsWith(ArrowIpcReader.FILE_MAGIC)
        || ArrowIpcReader.STREAM_START.matcher(magic).lookingAt()) {
      return InputFormat.ARROW;
    }
    String text = new String(prefix, UTF_8).replace("\uFEFF", "");
    return JSON_START.matcher(text).lookingAt() ? InputFormat.JSONL : InputFormat.CSV;
  }

  public SourceFile getFile() {
    return file;
  }

  public List<String> getColumnNames() {
    List<String> names = reader.getColumnNames();
    checkColumnCount(file, names.size());
    return names;
  }

  /** Returns a note for each selected column that is not read as its declared type. */
  public List<String> listNotes(List<Integer> columnIndexes) {
    return reader.listNotes(columnIndexes);
  }

  /** Returns the number of rows so far that {@code --skip-prefix} left out. */
  public long getSkippedRowCount() {
    return reader.getSkippedRowCount();
  }

  /** In JSON Lines, adds the columns that {@code listAbsentNames} returns for the present ones. */
  public void addAbsentColumns(UnaryOperator<List<String>> listAbsentNames) {
    reader.addAbsentColumns(listAbsentNames);
  }

  /** Tells whether the layout is that of spreadsheets in locales with a decimal comma. */
  public boolean suggestsDecimalComma() {
    return reader.suggestsDecimalComma();
  }

  /** Returns the delimiter, if the file is delimited text. */
  public Optional<String> findDelimiter() {
    return reader.findDelimiter();
  }

  /** Returns the names in the header that {@code --column-names} replaces. */
  public List<String> listReplacedNames() {
    return reader.listReplacedNames();
  }

  /** Tells whether the file is decoded with {@code --encoding}. */
  public static boolean isText(SourceFile file, ReadOptions options) {
    InputFormat format = options.format() == null ? readFormat(file) : options.format();
    return format == InputFormat.CSV || format == InputFormat.JSONL;
  }

  /**
   * Refuses a row that {@code --header-rows} or {@code --footer-rows} leaves out, if {@code isTime}
   * accepts its cells at {@code timeIndexes}, joined with spaces. The footer is checked once it is
   * reached.
   */
  public void refuseSkippedData(List<Integer> timeIndexes, Predicate<String> isTime) {
    try {
      reader.refuseSkippedData(timeIndexes, isTime);
    } catch (IOException e) {
      throw translateFailure(file, format, e);
    }
  }

  /** Returns the next rows, or null at the end. Every call selects the same columns. */
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes) {
    try {
      return reader.readChunk(columnIndexes, MAX_CHUNK_CELL_COUNT / (columnIndexes.size() + 1));
    } catch (IOException | RuntimeException e) {
      throw translateFailure(file, format, e);
    }
  }

  @Override
  public void close() {
    try {
      reader.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void checkColumnCount(SourceFile file, int columnCount) {
    if (columnCount > MAX_COLUMN_COUNT) {
      throw file.createError("the file has more than %d columns".formatted(MAX_COLUMN_COUNT));
    }
  }

  private static InputFormat readFormat(SourceFile file) {
    try (InputStream input = file.openStream()) {
      byte[] prefix = input.readNBytes(PREFIX_BYTE_COUNT);
      String magic = new String(prefix, ISO_8859_1);
      REFUSALS_BY_MAGIC.forEach((refusedMagic, reason) -> {
        if (magic.startsWith(refusedMagic)) {
          throw file.createError("this is " + reason);
        }
      });
      if ((magic.startsWith(PARQUET_MAGIC) || magic.startsWith(ArrowIpcReader.FILE_MAGIC))
          && file.isCompressed()) {
        throw file.createError(
            "this is a Parquet or Arrow file inside gzip, Zstandard or ZIP. Decompress it");
      }
      return identifyFormat(prefix);
    } catch (IOException e) {
      throw file.createError("cannot be read: " + e);
    }
  }

  private static FencelineException translateFailure(
      SourceFile file, InputFormat format, Exception failure) {
    Throwable cause = failure;
    while (!(cause instanceof FencelineException) && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause instanceof FencelineException coded
        ? coded
        : new FencelineException(
            ErrorCode.INVALID_INPUT,
            "%s: not a complete, valid %s file: %s"
                .formatted(
                    file.name(),
                    format,
                    requireNonNullElse(cause.getMessage(), "its structure is damaged")),
            failure);
  }
}
