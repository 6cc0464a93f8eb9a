package io.fenceline.reference;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Upstream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A dataset in memory. {@code versions} are in append order.
 *
 * @param flowSchedule the schedule of the flow whose results these are, if they are results
 */
public record TestDataset(
    String name, Schema schema, List<RecordVersion> versions, @Nullable Schedule flowSchedule) {

  public TestDataset(String name, Schema schema, List<RecordVersion> versions) {
    this(name, schema, versions, null);
  }

  /** Returns the records by which another flow reads {@code windows}. */
  public static TestDataset ofResults(String name, Schedule schedule, List<WindowRows> windows) {
    List<String> columns = windows.getFirst().columns();
    var versions = new ArrayList<RecordVersion>();
    for (WindowRows window : windows) {
      window
          .rows()
          .forEach((key, row) -> {
            var values = new HashMap<String, Object>();
            IntStream.range(0, row.length)
                .filter(index -> !Double.isNaN(row[index]))
                .forEach(index -> values.put(columns.get(index), row[index]));
            versions.add(RecordVersion.of(key, window.windowEnd(), window.asOfTime(), values));
          });
    }
    return new TestDataset(name, Upstream.createSchema(columns), versions, schedule);
  }

  public TestDataset withVersions(List<RecordVersion> replacement) {
    return new TestDataset(name, schema, replacement, flowSchedule);
  }

  public RecordBatch toBatch() {
    var builder = new RecordBatchBuilder(schema, versions.size());
    for (RecordVersion version : versions) {
      builder.addRow(
          version.key(),
          version.eventTime(),
          version.recordId(),
          version.knownTime(),
          version.deleted());
      version.values().forEach((column, value) -> setValue(builder, schema.indexOf(column), value));
    }
    return builder.build();
  }

  private void setValue(RecordBatchBuilder builder, int index, Object value) {
    switch (schema.columns().get(index).type()) {
      case FLOAT64 -> builder.setDouble(index, (Double) value);
      case INT64 -> builder.setLong(index, ((Double) value).longValue());
      case BOOLEAN -> builder.setBoolean(index, (Double) value != 0);
      case STRING -> builder.setString(index, (String) value);
    }
  }
}
