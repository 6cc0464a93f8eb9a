package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Reader;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The non-blank rows of a block of delimited text. Unquoted fields are trimmed. All fields share
 * one buffer, so that the garbage collector copies few objects. Immutable after construction.
 */
final class DelimitedRows {
  /** {@code nonEmptyWidth} is the number of fields up to the last non-empty one. */
  record Row(long lineNumber, int firstField, int fieldCount, int nonEmptyWidth) {}

  private final StringBuilder characters;
  private final IntArrayList fieldOffsets = IntArrayList.of(0);
  private final BitSet quotedFields = new BitSet();
  private final List<Row> rows;

  DelimitedRows(SourceFile file, DelimitedSplitter.Block block, char delimiter) {
    characters = new StringBuilder(block.text().length());
    var handler = new FieldHandler(block.firstLineNumber());
    try {
      rows =
          CsvReader.builder()
              .fieldSeparator(delimiter)
              // The option selects a slower parser.
              .trimWhitespacesAroundQuotes(block.text().indexOf('"') >= 0)
              .allowExtraFields(true)
              .allowMissingFields(true)
              .build(handler, Reader.of(block.text()))
              .stream()
              .toList();
    } catch (CsvParseException e) {
      throw file.createLineError(
          handler.lineNumber, "malformed row: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
    if (rows.size() != block.rowCount()) {
      throw file.createLineError(
          block.firstLineNumber(), "this or a later row has control characters beside its quotes");
    }
  }

  List<Row> getRows() {
    return rows;
  }

  String getField(Row row, int index) {
    int field = row.firstField() + index;
    return characters.substring(fieldOffsets.getInt(field), fieldOffsets.getInt(field + 1));
  }

  boolean isQuoted(Row row, int index) {
    return quotedFields.get(row.firstField() + index);
  }

  private final class FieldHandler extends AbstractBaseCsvCallbackHandler<Row> {
    private final long firstLineNumber;
    private long lineNumber;
    private int nonEmptyWidth;

    FieldHandler(long firstLineNumber) {
      this.firstLineNumber = firstLineNumber;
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
      if (isQuoted) {
        quotedFields.set(fieldOffsets.size() - 1);
      }
      while (!isQuoted && start < end && Character.isWhitespace(buffer[start])) {
        start++;
      }
      while (!isQuoted && start < end && Character.isWhitespace(buffer[end - 1])) {
        end--;
      }
      fieldOffsets.add(characters.append(buffer, start, end - start).length());
      if (start < end) {
        nonEmptyWidth = index + 1;
      }
    }

    @Override
    protected @Nullable Row buildRecord() {
      int firstField = fieldOffsets.size() - 1 - getFieldCount();
      return nonEmptyWidth == 0
          ? null
          : new Row(lineNumber, firstField, getFieldCount(), nonEmptyWidth);
    }
  }
}
