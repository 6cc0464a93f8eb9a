package io.fenceline.gateway.results;

import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.table.TableWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** The JSON forms of a window. */
public final class WindowJson {
  static final ObjectMapper MAPPER =
      Codec.getJsonMapper()
          .rebuild()
          .addModule(new SimpleModule().addSerializer(double[].class, new ValuesSerializer()))
          .build();

  /** Writes NaN as null. */
  private static final class ValuesSerializer extends ValueSerializer<double[]> {
    @Override
    public void serialize(double[] values, JsonGenerator generator, SerializationContext context) {
      generator.writeStartArray();
      for (double value : values) {
        if (Double.isNaN(value)) {
          generator.writeNull();
        } else {
          generator.writeNumber(value);
        }
      }
      generator.writeEndArray();
    }
  }

  private WindowJson() {}

  /** Returns the object that a subscription sends as {@code window}. */
  public static byte[] encodeWindow(WindowResult rows, ContentHash contentHash, String source) {
    return MAPPER.writeValueAsBytes(describeWindow(rows, contentHash, source, true));
  }

  /** Returns the lines that a download in JSON Lines has for the window. */
  public static byte[] encodeRows(WindowResult rows) throws IOException {
    var lines = new ByteArrayOutputStream();
    try (TableWriter writer =
        TableWriter.create(TableFormat.JSONL, ResultTable.listColumns(rows.columnNames()), lines)) {
      var table = new ResultTable(writer);
      table.addWindow(rows);
      table.flushWindows();
      writer.finishTable();
    }
    return lines.toByteArray();
  }

  /** Returns the heap that either encoding needs for each row. */
  public static long estimateBytesPerRow(List<String> columns) {
    return EventWriter.estimateBytesPerRow(TableFormat.JSONL, false, columns);
  }

  static ResultWindow describeWindow(
      WindowResult rows, ContentHash contentHash, @Nullable String source, boolean includesRows) {
    Map<String, double[]> values = new LinkedHashMap<>();
    if (includesRows) {
      rows.columnNames().forEach(name -> values.put(name, rows.columns()[values.size()]));
    }
    return new ResultWindow(
        Times.toInstant(rows.windowEnd()),
        Times.toInstant(rows.asOfTime()),
        contentHash,
        rows.getRowCount(),
        includesRows ? rows.keys().toList() : List.of(),
        values,
        source);
  }
}
