package io.fenceline.benchmarks.support;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.core.record.Schema;
import io.fenceline.gateway.datasets.RecordTables;

/** Imports generated records through the HTTP API as an Arrow stream, without a local file. */
public final class HistoryImporter {
  private HistoryImporter() {}

  /** Returns the added row count. {@code source} is read again if a gateway fails. */
  public static long importBatches(
      FencelineClient client, String dataset, Schema schema, RecordTables.BatchSource source) {
    var request =
        new ImportApi.ImportRequest(dataset, "generated.arrow", false, null, null, null, false);
    return client
        .getConnection()
        .upload(
            ImportApi.IMPORT,
            request,
            output -> RecordTables.writeTable(output, TableFormat.ARROW, schema, source))
        .rowCount();
  }
}
