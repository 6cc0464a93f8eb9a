package io.fenceline.ingest.importer;

import static io.fenceline.client.ingest.ImportApi.BLOCK_BYTE_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.BundleEntry;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.Codec;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.protocol.catalog.Author;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ImporterTest {
  /**
   * Tasks that decode a large Parquet page hold their permits until its blocks arrive. The body is
   * one byte short, so that the import ends after the upload and needs no cluster.
   */
  @Test
  void receivesAnUploadWhileWaitingTasksHoldEveryPermit(@TempDir Path directory) {
    var workspace = new Workspace(directory, 1);
    var importer =
        new Importer(
            new IngestContext(null, null, null, null, workspace),
            _ -> true,
            _ -> Optional.empty(),
            _ -> Optional.empty());
    var request = ImportRequest.of("d");
    int byteCount = 2 * BLOCK_BYTE_COUNT;
    byte[] entry =
        (Codec.toJson(new BundleEntry("t.parquet", byteCount + 1)) + "\n").getBytes(UTF_8);
    var body = new ByteArrayInputStream(Arrays.copyOf(entry, entry.length + byteCount));
    var uploadEnd = new CompletableFuture<Void>();

    try (TaskGroup decodingTasks = workspace.createTaskGroup()) {
      decodingTasks.submitTask(uploadEnd::join);
      try {
        assertThatThrownBy(() ->
                importer.importFiles(
                    request,
                    new ImportAuthority(new Author("admin", true, false), _ -> {}, () -> {}),
                    body))
            .hasMessageContaining("the body ends within t.parquet");
      } finally {
        uploadEnd.complete(null);
      }
    }

    assertThat(body.available()).isZero();
  }
}
