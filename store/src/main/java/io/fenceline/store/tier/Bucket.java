package io.fenceline.store.tier;

import io.fenceline.cluster.NodeMetrics;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.transport.Ack;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.retry.RetryMode;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.DateUtils;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under one prefix of an S3 bucket. No other class uses the S3 client, so only a
 * process with a bucket loads it. Thread-safe.
 */
final class Bucket implements ObjectStorage {
  private static final int MAX_CONNECTION_COUNT = 128;
  private static final Duration MIN_TIMEOUT = Duration.ofSeconds(20);
  private static final int MIN_BYTES_PER_SECOND = 512 << 10;
  private static final int MAX_REVISION_BYTE_COUNT = 1 << 20;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  /** The user metadata whose value, in hexadecimal, overrides the content of a revision. */
  private static final String REVISION_METADATA_KEY = "revision";

  private final TierSettings settings;
  private final String name;
  private final String prefix;
  private final S3Client client;
  private final LongAdder requestCount;
  private final LongAdder failureCount;

  /** Every setting is explicit, so the client reads no profile and asks no metadata service. */
  Bucket(TierSettings settings, NodeMetrics metrics) {
    this.settings = settings;
    String[] path = (settings.getPath() + "/").split("/", 2);
    name = path[0];
    prefix = path[1];
    requestCount = metrics.getCounter("object_store_request_count");
    failureCount = metrics.getCounter("object_store_failure_count");
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(settings.region()))
            .credentialsProvider(this::readCredentials)
            .defaultsMode(DefaultsMode.STANDARD)
            .overrideConfiguration(options ->
                options
                    .retryStrategy(RetryMode.STANDARD)
                    .defaultProfileFile(ProfileFile.aggregator().build()))
            // Not every server accepts these extensions, and each PUT has a Content-MD5.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .socketTimeout(MIN_TIMEOUT));
    if (settings.endpoint() != null) {
      builder.endpointOverride(URI.create(settings.endpoint())).forcePathStyle(true);
    }
    client = builder.build();
  }

  @Override
  public void putObject(String key, int byteCount, Supplier<InputStream> content) {
    // A bucket with Object Lock refuses a PUT without a checksum.
    String checksum = computeMd5(content);
    sendRequest(
        "PUT",
        key,
        () -> {
          try {
            client.putObject(
                request ->
                    request
                        .bucket(name)
                        .key(prefix + key)
                        .ifNoneMatch("*")
                        .contentMD5(checksum)
                        .overrideConfiguration(limitTime(byteCount)),
                RequestBody.fromContentProvider(
                    content::get, byteCount, "application/octet-stream"));
          } catch (S3Exception e) {
            // An attempt whose response was lost has created the object.
            if (e.statusCode() != PRECONDITION_FAILED) {
              throw e;
            }
          }
          return Ack.INSTANCE;
        });
  }

  @Override
  public <T> T readRange(String key, ByteRange range, BodyReader<T> reader) {
    Optional<T> result = sendRequest("GET", key, () -> readCompleteRange(key, range, reader));
    return result.orElseThrow(() ->
        new FencelineException(
            ErrorCode.CORRUPT_DATA,
            "Object %s is truncated: it has fewer than %d bytes".formatted(key, range.getEnd())));
  }

  @Override
  public byte[] readObject(String key, int maxByteCount) {
    return sendRequest(
        "GET",
        key,
        () ->
            client.getObject(
                createGetRequest(key, maxByteCount).build(),
                (_, body) -> body.readNBytes(maxByteCount)));
  }

  @Override
  public @Nullable Revision findRevision(String key) {
    return sendRequest("GET", key, () -> readRevision(key)).orElse(null);
  }

  @Override
  public boolean replaceRevision(String key, @Nullable Revision expected, String text) {
    byte[] content = text.getBytes(StandardCharsets.ISO_8859_1);
    return sendRequest(
        "PUT",
        key,
        () -> {
          try {
            return writeRevision(key, expected, content);
          } catch (S3Exception e) {
            if (e.statusCode() != PRECONDITION_FAILED) {
              throw e;
            }
            return false;
          }
        });
  }

  @Override
  public String formatUrl(String key) {
    return "s3://" + name + "/" + prefix + key;
  }

  /** Returns a page of the keys in {@code directory} that follow {@code previousKey}, in order. */
  List<String> listKeys(String directory, String previousKey) {
    return listObjects(directory, previousKey).stream().map(ListedObject::key).toList();
  }

  @Override
  public List<ListedObject> listObjects(String directory, String previousKey) {
    return sendRequest(
        "LIST",
        directory,
        () ->
            client
                .listObjectsV2Paginator(request ->
                    request
                        .bucket(name)
                        .prefix(prefix + directory)
                        .startAfter(prefix + previousKey)
                        .overrideConfiguration(limitTime(0)))
                .contents()
                .stream()
                .limit(PAGE_SIZE)
                .map(object ->
                    new ListedObject(
                        object.key().substring(prefix.length()),
                        object.size(),
                        object.lastModified()))
                .toList());
  }

  @Override
  public long fetchTime() {
    return sendRequest(
        "LIST",
        "",
        () ->
            client
                .listObjectsV2(request ->
                    request
                        .bucket(name)
                        .prefix(prefix)
                        .maxKeys(1)
                        .overrideConfiguration(limitTime(0)))
                .sdkHttpResponse()
                .firstMatchingHeader("Date")
                .map(text -> Times.toNanos(DateUtils.parseRfc1123Date(text)))
                .orElseThrow(() ->
                    new FencelineException(
                        ErrorCode.UNAVAILABLE, "the response has no Date header")));
  }

  @Override
  public void deleteObject(String key) {
    sendRequest(
        "DELETE",
        key,
        () ->
            client.deleteObject(request ->
                request.bucket(name).key(prefix + key).overrideConfiguration(limitTime(0))));
  }

  @Override
  public void close() {
    client.close();
  }

  private static String computeMd5(Supplier<InputStream> content) {
    try (InputStream input = content.get()) {
      return Md5Utils.md5AsBase64(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The declared length tells a short object from an interrupted download, which is retried. */
  private <T> Optional<T> readCompleteRange(String key, ByteRange range, BodyReader<T> reader) {
    try {
      return client.getObject(
          createGetRequest(key, range.byteCount())
              .range("bytes=" + range.offset() + "-" + (range.getEnd() - 1))
              .build(),
          (response, body) ->
              response.contentLength() != null && response.contentLength() < range.byteCount()
                  ? Optional.empty()
                  : Optional.of(reader.readBody(body)));
    } catch (S3Exception e) {
      if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean writeRevision(String key, @Nullable Revision expected, byte[] content) {
    try {
      client.putObject(
          request ->
              request
                  .bucket(name)
                  .key(prefix + key)
                  .ifMatch(expected == null ? null : expected.entityTag())
                  .ifNoneMatch(expected == null ? "*" : null)
                  .contentMD5(Md5Utils.md5AsBase64(content))
                  .overrideConfiguration(limitTime(0)),
          RequestBody.fromBytes(content));
      return true;
    } catch (S3Exception e) {
      if (expected == null
          || !String.valueOf(e.awsErrorDetails().errorCode()).endsWith("QuotaExceeded")) {
        throw e;
      }
      return writeRevisionMetadata(key, expected, content);
    }
  }

  /**
   * Copies the object onto itself, which a quota permits. That keeps the entity tag, so the copy
   * excludes a concurrent one only if it advances the modification time, which has whole seconds.
   */
  private boolean writeRevisionMetadata(String key, Revision expected, byte[] content) {
    CopyObjectResponse response =
        client.copyObject(request ->
            request
                .sourceBucket(name)
                .sourceKey(prefix + key)
                .destinationBucket(name)
                .destinationKey(prefix + key)
                .copySourceIfMatch(expected.entityTag())
                .copySourceIfUnmodifiedSince(expected.modifiedTime())
                .metadataDirective(MetadataDirective.REPLACE)
                .metadata(Map.of(REVISION_METADATA_KEY, HexFormat.of().formatHex(content)))
                .overrideConfiguration(limitTime(0)));
    return response.copyObjectResult().lastModified().getEpochSecond()
        > expected.modifiedTime().getEpochSecond();
  }

  private Optional<Revision> readRevision(String key) {
    try {
      return client.getObject(
          createGetRequest(key, 0).build(),
          (response, body) -> {
            byte[] content = body.readNBytes(MAX_REVISION_BYTE_COUNT);
            for (Map.Entry<String, String> entry : response.metadata().entrySet()) {
              // A proxy can change the case of a header's name.
              if (entry.getKey().equalsIgnoreCase(REVISION_METADATA_KEY)) {
                content = HexFormat.of().parseHex(entry.getValue());
              }
            }
            return Optional.of(
                new Revision(
                    new String(content, StandardCharsets.ISO_8859_1),
                    response.eTag(),
                    response.lastModified()));
          });
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    }
  }

  private GetObjectRequest.Builder createGetRequest(String key, int byteCount) {
    return GetObjectRequest.builder()
        .bucket(name)
        .key(prefix + key)
        .overrideConfiguration(limitTime(byteCount));
  }

  private static Consumer<AwsRequestOverrideConfiguration.Builder> limitTime(int byteCount) {
    return options ->
        options.apiCallTimeout(MIN_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND));
  }

  private <T> T sendRequest(String method, String key, Supplier<T> request) {
    requestCount.increment();
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException | FencelineException e) {
      failureCount.increment();
      // A server's message can quote the access key, so only its code is passed on.
      String cause =
          e instanceof S3Exception response
              ? "HTTP %d %s"
                  .formatted(response.statusCode(), response.awsErrorDetails().errorCode())
              : e.getMessage();
      throw new FencelineException(
          e instanceof NoSuchKeyException ? ErrorCode.NOT_FOUND : ErrorCode.UNAVAILABLE,
          "%s of %s failed: %s".formatted(method, formatUrl(key), cause));
    }
  }

  /** Runs for each request, so that the credentials can be rotated without a restart. */
  private AwsCredentials readCredentials() {
    BucketCredentials keys = BucketCredentials.read(settings);
    return keys.sessionToken() == null
        ? AwsBasicCredentials.create(keys.accessKeyId(), keys.secretKey())
        : AwsSessionCredentials.create(keys.accessKeyId(), keys.secretKey(), keys.sessionToken());
  }
}
