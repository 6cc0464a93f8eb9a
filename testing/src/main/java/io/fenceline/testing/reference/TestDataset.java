package io.fenceline.testing.reference;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.List;

/** A dataset in memory. {@code versions} are in append order. */
public record TestDataset(String name, Schema schema, List<RecordVersion> versions) {
  public TestDataset withVersions(List<RecordVersion> replacement) {
    return new TestDataset(name, schema, replacement);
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
