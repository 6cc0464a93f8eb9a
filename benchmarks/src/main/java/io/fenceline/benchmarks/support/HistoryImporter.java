package io.fenceline.benchmarks.support;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.core.record.Schema;
import io.fenceline.gateway.datasets.RecordTables;
import java.util.List;

/** Imports generated records through the HTTP API as an Arrow stream, without a local file. */
public final class HistoryImporter {
  /** The fields that every release accepts, so that older releases can be measured too. */
  private record ImportRequest(String dataset, String fileName) {}

  private static final Endpoint<ImportRequest, ImportApi.ImportResult> IMPORT =
      Endpoint.post(
              ImportApi.IMPORT.path(),
              ImportApi.IMPORT.permission(),
              ImportApi.IMPORT.summary(),
              ImportRequest.class,
              ImportApi.ImportResult.class)
          .withUpload()
          .withReadTimeout(ImportApi.IMPORT.readTimeout());

  private HistoryImporter() {}

  /** Returns a configuration with only the gateway at {@code index}, modulo their number. */
  public static ClientConfig selectGateway(ClientConfig config, int index) {
    String gateway = config.gateways().get(index % config.gateways().size());
    return ClientConfig.of(List.of(gateway), config.token(), config.caCertificate());
  }

  /** Returns the added row count. {@code source} is read again if a gateway fails. */
  public static long importBatches(
      FencelineClient client, String dataset, Schema schema, RecordTables.BatchSource source) {
    var request = new ImportRequest(dataset, "generated.arrow");
    return client
        .getConnection()
        .upload(
            IMPORT,
            request,
            output -> RecordTables.writeTable(output, TableFormat.ARROW, schema, source))
        .rowCount();
  }
}
