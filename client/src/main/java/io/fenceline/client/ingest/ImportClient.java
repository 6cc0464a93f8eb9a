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
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Uploads local files for import. Thread-safe. */
public final class ImportClient {
  private static final int BUFFER_BYTE_COUNT = 128 << 10;
  private static final long MIN_TAIL_FIRST_BYTE_COUNT = 16 << 20;

  private final GatewayConnection connection;

  public ImportClient(GatewayConnection connection) {
    this.connection = connection;
  }

  /** Imports all of {@code files} or none. Repeating a call is safe: known files are skipped. */
  public ImportResult importFiles(ImportRequest request, List<Path> files) {
    if (!request.bundle()) {
      throw new IllegalArgumentException("request.bundle must be true");
    }
    if (files.isEmpty()) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, "files is empty");
    }
    files.forEach(ImportClient::requireReadableFile);
    long byteCount = files.size() == 1 ? files.getFirst().toFile().length() : 0;
    if (byteCount >= MIN_TAIL_FIRST_BYTE_COUNT) {
      Path file = files.getFirst();
      return connection.upload(
          ImportApi.IMPORT,
          request.withTailFirstFile(file.toString(), byteCount),
          output -> writeFile(file, byteCount, ImportApi.findTailOffset(byteCount), output));
    }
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
    long byteCount = Files.size(file);
    String header = Codec.toJson(new BundleEntry(file.toString(), byteCount));
    output.write((header + "\n").getBytes(UTF_8));
    writeFile(file, byteCount, 0, output);
  }

  /** Writes the bytes from {@code startOffset} on, and then those before it. */
  private static void writeFile(Path file, long byteCount, long startOffset, OutputStream output)
      throws IOException {
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTE_COUNT, byteCount)];
    try (FileChannel input = FileChannel.open(file)) {
      long sentCount = 0;
      while (sentCount < byteCount) {
        int maxLength = (int) Math.min(buffer.length, byteCount - sentCount);
        int length =
            input.read(
                ByteBuffer.wrap(buffer, 0, maxLength), (startOffset + sentCount) % byteCount);
        if (length < 0) {
          break;
        }
        output.write(buffer, 0, length);
        sentCount += length;
      }
      if (sentCount < byteCount || input.size() != byteCount) {
        throw new FencelineException(ErrorCode.INVALID_INPUT, file + " changed during its upload");
      }
    }
  }
}
