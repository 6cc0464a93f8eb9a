package io.fenceline.ingest;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.ValueColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Shows record versions as text, for assertions. */
public final class TestRows {
  private TestRows() {}

  /** Returns each row as key|event_time|known_time|record_id|deleted, followed by its values. */
  public static List<String> formatRows(RecordBatch batch) {
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      var text = new StringJoiner("|");
      text.add(batch.getKey(row));
      text.add(Times.format(batch.eventTimes()[row])).add(Times.format(batch.knownTimes()[row]));
      text.add(batch.recordIds()[row] + "|" + batch.deleted()[row]);
      for (ValueColumn column : batch.columns()) {
        Object value = column.getValue(row);
        text.add(value instanceof String string ? "'" + string + "'" : String.valueOf(value));
      }
      rows.add(text.toString());
    }
    return rows;
  }

  /** Returns the values of a column, with null for the rows of a batch that lacks it. */
  public static List<Object> listValues(List<RecordBatch> batches, String columnName) {
    List<Object> values = new ArrayList<>();
    for (RecordBatch batch : batches) {
      int index = batch.schema().indexOf(columnName);
      for (int row = 0; row < batch.rowCount(); row++) {
        values.add(index < 0 ? null : batch.columns().get(index).getValue(row));
      }
    }
    return values;
  }
}
