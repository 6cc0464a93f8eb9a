package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file of any supported format in chunks of bounded size. Whatever a parser throws becomes
 * an {@code INVALID_INPUT} that names the file. Not thread-safe.
 */
public final class TableReader implements AutoCloseable {
  static final int MAX_COLUMN_COUNT = 4096;

  private static final int MAX_CHUNK_CELL_COUNT = 1 << 20;
  private static final int PREFIX_BYTE_COUNT = 256;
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
    try {
      FormatReader reader =
          switch (format) {
            case CSV -> new DelimitedReader(file, options);
            case JSONL -> new JsonLinesReader(file, options.getCharset());
            case PARQUET -> new ParquetReader(file);
            case ARROW -> ArrowIpcReader.open(file);
            case NATIVE -> new NativeBatchReader(file);
          };
      return new TableReader(file, format, reader);
    } catch (IOException | RuntimeException e) {
      throw translateFailure(file, format, e);
    }
  }

  /** Returns the format that a file's first bytes announce. */
  public static InputFormat identifyFormat(byte[] prefix) {
    String magic = new String(prefix, ISO_8859_1);
    if (magic.startsWith("PAR1")) {
      return InputFormat.PARQUET;
    }
    if (magic.startsWith(ArrowIpcReader.FILE_MAGIC)
        || magic.startsWith(ArrowIpcReader.STREAM_MAGIC)) {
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
      if (new String(prefix, ISO_8859_1).startsWith("PK\3\4")) {
        throw file.createError(
            "this is a ZIP archive or a spreadsheet. Extract its files, or save it as CSV");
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
                .formatted(file.name(), format, requireNonNullElse(cause.getMessage(), cause)),
            failure);
  }
}
