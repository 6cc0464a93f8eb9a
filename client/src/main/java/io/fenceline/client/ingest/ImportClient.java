package io.fenceline.client.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.ImportApi.BundleEntry;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Uploads local files for import. Thread-safe. */
public final class ImportClient {
  private static final int BUFFER_BYTE_COUNT = 1 << 20;

  private final GatewayConnection connection;

  public ImportClient(GatewayConnection connection) {
    this.connection = connection;
  }

  /** Imports all of {@code files} or none. Repeating a call is safe: known files are skipped. */
  public ImportResult importFiles(ImportRequest request, List<Path> files) {
    if (!request.bundle()) {
      throw new IllegalArgumentException("request.bundle must be true");
    }
    files.forEach(ImportClient::requireReadableFile);
    return connection.upload(
        ImportApi.IMPORT,
        request,
        output -> {
          for (Path file : files) {
            writeEntry(file, output);
          }
        });
  }

  public static void requireReadableFile(Path file) {
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          file + (Files.exists(file) ? " is not a readable, regular file" : " does not exist"));
    }
  }

  private static void writeEntry(Path file, OutputStream output) throws IOException {
    long remainingCount = Files.size(file);
    String header = Codec.toJson(new BundleEntry(file.toString(), remainingCount));
    output.write((header + "\n").getBytes(UTF_8));
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTE_COUNT, remainingCount)];
    try (InputStream input = Files.newInputStream(file)) {
      while (remainingCount > 0) {
        int count = input.read(buffer, 0, (int) Math.min(buffer.length, remainingCount));
        if (count < 0) {
          break;
        }
        output.write(buffer, 0, count);
        remainingCount -= count;
      }
      if (remainingCount > 0 || input.read() >= 0) {
        throw new FencelineException(ErrorCode.INVALID_INPUT, file + " changed during its upload");
      }
    }
  }
}
