package io.fenceline.gateway.datasets;

import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.http.Endpoint;
import io.fenceline.core.Codec;
import io.fenceline.gateway.http.HttpCall;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Sends a {@link DatasetApi.DatasetList}, a large one page by page. Not thread-safe. */
final class DatasetListWriter {
  /** A smaller listing does not wait for downloads, and is not streamed. */
  private static final long MAX_UNRESERVED_BYTE_COUNT = 4 << 20;

  /** A listed schema is received, decoded and copied into its description. */
  private static final long LISTED_SCHEMA_COPY_COUNT = 3;

  private final HttpCall call;
  private final List<Dataset> pendingDatasets = new ArrayList<>();
  private long pendingByteCount;
  private @Nullable JsonGenerator generator;

  DatasetListWriter(HttpCall call) {
    this.call = call;
  }

  void addDataset(Dataset dataset, long schemaByteCount) {
    pendingDatasets.add(dataset);
    pendingByteCount += LISTED_SCHEMA_COPY_COUNT * schemaByteCount;
  }

  void finishPage() throws IOException {
    if (pendingByteCount <= MAX_UNRESERVED_BYTE_COUNT) {
      return;
    }
    if (generator == null) {
      // Later pages reuse this reservation: a request that waits for more could wait for itself.
      call.getMemory().reserveAtLeast(pendingByteCount);
      generator =
          Codec.getJsonMapper().createGenerator(call.openResponseBody(Endpoint.JSON_MEDIA_TYPE));
      generator.writeStartObject().writeArrayPropertyStart("datasets");
    }
    pendingDatasets.forEach(generator::writePOJO);
    pendingDatasets.clear();
    pendingByteCount = 0;
  }

  void finishList() {
    if (generator == null) {
      call.setJsonResponse(new DatasetApi.DatasetList(pendingDatasets));
    } else {
      pendingDatasets.forEach(generator::writePOJO);
      generator.writeEndArray().writeEndObject().close();
    }
  }
}
