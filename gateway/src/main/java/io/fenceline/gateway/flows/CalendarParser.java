package io.fenceline.gateway.flows;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Parses a calendar's CSV: a header with {@code open} and {@code close}, then one session a row.
 */
final class CalendarParser {
  private CalendarParser() {}

  static Calendar parseCalendar(byte[] content) {
    List<CsvRecord> rows = readRows(new String(content, UTF_8).replace("\uFEFF", ""));
    List<String> header =
        rows.isEmpty()
            ? List.of()
            : rows.getFirst().getFields().stream()
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .toList();
    return new Calendar(parseColumn(rows, header, "open"), parseColumn(rows, header, "close"));
  }

  private static List<CsvRecord> readRows(String text) {
    try (Stream<CsvRecord> rows = CsvReader.builder().ofCsvRecord(text).stream()) {
      return rows.limit(Calendar.MAX_SESSION_COUNT + 2L).toList();
    } catch (CsvParseException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "The calendar is not valid CSV: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }

  private static long[] parseColumn(List<CsvRecord> rows, List<String> header, String name) {
    int index = header.indexOf(name);
    if (index < 0) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "The calendar has columns %s; expected open,close".formatted(header));
    }
    return rows.stream().skip(1).mapToLong(row -> parseTime(row, index, name)).toArray();
  }

  private static long parseTime(CsvRecord row, int index, String name) {
    try {
      return Times.parse(row.getField(index).strip());
    } catch (FencelineException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "Calendar line %d, column %s: %s"
              .formatted(row.getStartingLineNumber(), name, e.getMessage()),
          e);
    }
  }
}
