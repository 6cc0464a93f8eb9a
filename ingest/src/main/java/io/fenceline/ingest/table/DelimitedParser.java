package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.fenceline.core.FencelineException;
import java.io.Reader;

/** Parses one block of delimited text. The library's record is whether a row is not blank. */
final class DelimitedParser extends AbstractBaseCsvCallbackHandler<Boolean> {
  interface RowHandler {
    /** Receives the characters [start, end) of {@code buffer}, trimmed unless they were quoted. */
    void addField(int index, char[] buffer, int start, int end, boolean isQuoted);

    /**
     * Follows the fields of a row, unless all are empty.
     *
     * @param nonEmptyWidth the number of fields up to the last non-empty one
     */
    void endRow(long lineNumber, int fieldCount, int nonEmptyWidth);
  }

  private final long firstLineNumber;
  private final RowHandler handler;
  private long lineNumber;
  private int nonEmptyWidth;

  private DelimitedParser(long firstLineNumber, RowHandler handler) {
    this.firstLineNumber = firstLineNumber;
    this.handler = handler;
  }

  static void parseBlock(
      SourceFile file, DelimitedSplitter.Block block, char delimiter, RowHandler handler) {
    var parser = new DelimitedParser(block.firstLineNumber(), handler);
    try {
      long rowCount =
          CsvReader.builder()
              .fieldSeparator(delimiter)
              // The option selects a slower parser.
              .trimWhitespacesAroundQuotes(block.text().indexOf('"') >= 0)
              .allowExtraFields(true)
              .allowMissingFields(true)
              .build(parser, Reader.of(block.text()))
              .stream()
              .filter(hasContent -> hasContent)
              .count();
      if (rowCount != block.rowCount()) {
        throw file.createLineError(
            block.firstLineNumber(),
            "this or a later row has control characters beside its quotes");
      }
    } catch (CsvParseException e) {
      throw e.getCause() instanceof FencelineException handlerError
          ? handlerError
          : file.createLineError(
              parser.lineNumber,
              "malformed row: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
  }

  @Override
  protected void handleBegin(long lineNumberInBlock) {
    lineNumber = firstLineNumber + lineNumberInBlock - 1;
    nonEmptyWidth = 0;
  }

  @Override
  protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
    int start = offset;
    int end = offset + length;
    while (!isQuoted && start < end && Character.isWhitespace(buffer[start])) {
      start++;
    }
    while (!isQuoted && start < end && Character.isWhitespace(buffer[end - 1])) {
      end--;
    }
    if (start < end) {
      nonEmptyWidth = index + 1;
    }
    handler.addField(index, buffer, start, end, isQuoted);
  }

  @Override
  protected Boolean buildRecord() {
    if (nonEmptyWidth > 0) {
      handler.endRow(lineNumber, getFieldCount(), nonEmptyWidth);
    }
    return nonEmptyWidth > 0;
  }
}
