package io.fenceline.gateway.parquet;

import io.fenceline.client.TableFormat;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.results.ParquetApi;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.UrlSigner;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Creates and serves the URLs of Parquet files. A URL holds a signed selection that decides every
 * byte of its file, so any gateway serves it without shared state. Thread-safe.
 */
public record ParquetUrls(UrlSigner signer, TimeSource timeSource) {
  /** Starts each selection. A release that changes any file's bytes must change it. */
  private static final String ENCODING_VERSION = "1";

  private static final Duration DEFAULT_VALIDITY = Duration.ofDays(1);
  private static final Duration MAX_VALIDITY = Duration.ofDays(366);

  public static String encodeSelection(Record selection) {
    String text =
        ENCODING_VERSION
            + Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(VersionedRecords.encode(selection));
    if (text.length() > Endpoint.MAX_TARGET_BYTE_COUNT / 2) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The URL would have over %d bytes. Select fewer keys, or a range with fewer gaps"
              .formatted(Endpoint.MAX_TARGET_BYTE_COUNT / 2));
    }
    return text;
  }

  public static <T extends Record> T decodeSelection(String text, Class<T> type) {
    if (!text.startsWith(ENCODING_VERSION)) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND, "Another release created this URL; request a new one");
    }
    return VersionedRecords.decode(Base64.getUrlDecoder().decode(text.substring(1)), type);
  }

  public Instant computeExpireTime(@Nullable Duration validFor) {
    Duration validity = Objects.requireNonNullElse(validFor, DEFAULT_VALIDITY);
    Arguments.checkArgument(
        validity.toSeconds() > 0 && validity.compareTo(MAX_VALIDITY) <= 0,
        "valid_for=%s must be between 1 second and %d days"
            .formatted(validity, MAX_VALIDITY.toDays()));
    return Times.toInstant(timeSource.getWallNanos())
        .plus(validity)
        .truncatedTo(ChronoUnit.SECONDS);
  }

  /** {@code name} only labels the file. */
  public ParquetApi.FileLocation createLocation(
      HttpCall call,
      Endpoint<ParquetApi.FileRequest, ByteStream> endpoint,
      String selection,
      String name,
      Instant expireTime,
      ParquetLayout layout,
      @Nullable String note) {
    String resource = endpoint.path().replace("{selection}", selection);
    String path =
        resource
            .replace("{credential}", signer.signUrl(call.getBearerToken(), resource, expireTime))
            .replace("{file_name}", name.replaceAll("[^A-Za-z0-9_-]", "_") + ".parquet");
    return new ParquetApi.FileLocation(
        path, expireTime, layout.getByteCount(), layout.getRowCount(), note);
  }

  /** Answers a GET or HEAD request for the file of {@code selection}, or for a range of it. */
  public static void sendFile(
      HttpCall call, String selection, ParquetLayout layout, ParquetLayout.ChunkSource chunks)
      throws IOException {
    call.sendRange(
        TableFormat.PARQUET.getMediaType(),
        ContentHash.of(selection).toString(),
        layout.getByteCount(),
        (start, end, output) -> layout.writeRange(start, end, chunks, output));
  }
}
