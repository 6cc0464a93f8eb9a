package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNullElse;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import it.unimi.dsi.fastutil.chars.CharArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.util.BitSet;
import org.apache.commons.io.input.SequenceReader;

/** A cursor over the non-blank rows of delimited text. Unquoted fields are trimmed. */
final class DelimitedRows implements Closeable {
  /**
   * A last row that this class appends. The parser reads an unclosed quote as one field up to the
   * end of the file, which shows in the marker's absence.
   */
  private static final char END_MARKER = '\uFFFF';

  private final SourceFile file;
  private final CloseableIterator<Boolean> parser;
  private final CharArrayList characters = new CharArrayList();
  private final IntArrayList fieldEnds = new IntArrayList();
  private final BitSet quotedFields = new BitSet();
  private long lineNumber;
  private int nonEmptyWidth;
  private boolean isAtEnd;

  DelimitedRows(SourceFile file, Charset charset, char delimiter) throws IOException {
    this.file = file;
    parser =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .trimWhitespacesAroundQuotes(true)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .build(
                new FieldHandler(),
                new SequenceReader(file.openText(charset), Reader.of("\n" + END_MARKER)))
            .iterator();
  }

  /** Moves to the next row that has a non-empty field. Returns false at the end. */
  boolean advanceRow() {
    try {
      while (!isAtEnd) {
        boolean hasContent = parser.next();
        isAtEnd = endsWithMarker(getField(getFieldCount() - 1));
        if (isAtEnd && (getFieldCount() > 1 || characters.size() > 1 || parser.hasNext())) {
          throw file.createLineError(lineNumber, "malformed row: a quote is never closed");
        }
        if (hasContent && !isAtEnd) {
          return true;
        }
      }
      return false;
    } catch (CsvParseException e) {
      throw file.createLineError(
          lineNumber, "malformed row: " + requireNonNullElse(e.getCause(), e).getMessage());
    }
  }

  int getFieldCount() {
    return fieldEnds.size();
  }

  /** Returns a view of a field, which the next row overwrites. */
  CharBuffer getField(int fieldIndex) {
    int start = fieldIndex == 0 ? 0 : fieldEnds.getInt(fieldIndex - 1);
    return CharBuffer.wrap(characters.elements(), start, fieldEnds.getInt(fieldIndex) - start);
  }

  boolean isQuoted(int fieldIndex) {
    return quotedFields.get(fieldIndex);
  }

  /** Returns the number of fields up to the last non-empty one. */
  int getNonEmptyWidth() {
    return nonEmptyWidth;
  }

  long getLineNumber() {
    return lineNumber;
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private static boolean endsWithMarker(CharBuffer field) {
    return field.hasRemaining() && field.get(field.limit() - 1) == END_MARKER;
  }

  /** Fills the cursor's fields. The parsed record is whether the row has content. */
  private final class FieldHandler extends AbstractBaseCsvCallbackHandler<Boolean> {
    @Override
    protected void handleBegin(long startingLineNumber) {
      lineNumber = startingLineNumber;
      nonEmptyWidth = 0;
      characters.clear();
      fieldEnds.clear();
      quotedFields.clear();
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
      int start = offset;
      int end = offset + length;
      if (isQuoted) {
        quotedFields.set(index);
      }
      while (!isQuoted && start < end && Character.isWhitespace(buffer[start])) {
        start++;
      }
      while (!isQuoted && start < end && Character.isWhitespace(buffer[end - 1])) {
        end--;
      }
      characters.addElements(characters.size(), buffer, start, end - start);
      fieldEnds.add(characters.size());
      if (start < end) {
        nonEmptyWidth = index + 1;
      }
    }

    @Override
    protected Boolean buildRecord() {
      return nonEmptyWidth > 0;
    }
  }
}
