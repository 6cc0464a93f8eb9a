package io.fenceline.testing.bucket;

import io.fenceline.core.Directories;
import io.fenceline.core.Futures;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * A bucket in a MinIO process on loopback, behind a {@link BucketProxy}. The server exits with this
 * process. Thread-safe.
 */
public final class TestBucket implements AutoCloseable {
  private static final String NAME = "fenceline";
  private static final String REGION = "us-east-1";

  /** Includes the server's installation at first use. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private final AwsBasicCredentials credentials =
      AwsBasicCredentials.create(
          "key-" + UUID.randomUUID().toString().substring(0, 13), UUID.randomUUID().toString());
  private final Path directory = Files.createTempDirectory("fenceline-bucket-");
  private final int serverPort = findFreePort();
  private final BucketProxy proxy = new BucketProxy(serverPort);
  private final Process server = startServer();
  private final S3Client client =
      S3Client.builder()
          .endpointOverride(URI.create(formatEndpoint(serverPort)))
          .forcePathStyle(true)
          .region(Region.of(REGION))
          .defaultsMode(DefaultsMode.STANDARD)
          .credentialsProvider(StaticCredentialsProvider.create(credentials))
          .build();

  private TestBucket(boolean hasObjectLock) throws IOException {
    Files.writeString(
        getCredentialsFile(),
        "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n"
            .formatted(credentials.accessKeyId(), credentials.secretAccessKey()));
    createBucket(hasObjectLock);
    if (hasObjectLock) {
      client.putObjectLockConfiguration(request ->
          request
              .bucket(NAME)
              .objectLockConfiguration(lock ->
                  lock.objectLockEnabled("Enabled")
                      .rule(rule ->
                          rule.defaultRetention(
                              retention -> retention.mode("COMPLIANCE").days(1)))));
    }
  }

  public static TestBucket start() {
    return start(false);
  }

  /** Starts a versioned bucket that keeps every version for a day. */
  public static TestBucket startWithObjectLock() {
    return start(true);
  }

  private static TestBucket start(boolean hasObjectLock) {
    try {
      return new TestBucket(hasObjectLock);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public BucketProxy getProxy() {
    return proxy;
  }

  public Path getCredentialsFile() {
    return directory.resolve("credentials");
  }

  /** Returns settings whose deletion delay is shortened to one second. */
  public TierSettings createSettings(String prefix, Duration moveAfter) {
    return createSettings(prefix, moveAfter, 1L);
  }

  /** Returns the settings with which stores reach {@code prefix} through the proxy. */
  public TierSettings createSettings(
      String prefix, Duration moveAfter, @Nullable Long deleteAfterSeconds) {
    return new TierSettings(
        TierSettings.FORMAT_VERSION,
        "s3://" + NAME + "/" + prefix,
        formatEndpoint(proxy.getPort()),
        REGION,
        getCredentialsFile().toString(),
        moveAfter.toSeconds(),
        50,
        deleteAfterSeconds,
        true);
  }

  /** Returns the options of {@code cluster up} that reach {@code prefix} without the proxy. */
  public List<String> listCliOptions(String prefix) {
    return List.of(
        "--object-store=s3://" + NAME + "/" + prefix,
        "--s3-endpoint=" + formatEndpoint(serverPort),
        "--s3-region=" + REGION,
        "--s3-credentials=" + getCredentialsFile());
  }

  /**
   * Returns the size of each object whose key starts with {@code prefix}. Owner markers are listed
   * only if {@code prefix} names their directory.
   */
  public Map<String, Long> listObjects(String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(NAME).prefix(prefix))
        .contents()
        .stream()
        .filter(object -> !object.key().substring(prefix.length()).contains("owners/"))
        .collect(Collectors.toMap(S3Object::key, S3Object::size));
  }

  public byte[] readObject(String key) {
    return client.getObjectAsBytes(request -> request.bucket(NAME).key(key)).asByteArray();
  }

  public void writeObject(String key, byte[] content) {
    client.putObject(request -> request.bucket(NAME).key(key), RequestBody.fromBytes(content));
  }

  public void deleteObject(String key) {
    client.deleteObject(request -> request.bucket(NAME).key(key));
  }

  @Override
  public void close() throws IOException {
    client.close();
    proxy.close();
    server.getOutputStream().close();
    Futures.await(server.onExit());
    Directories.deleteRecursively(directory);
  }

  /** The shell kills the server when its standard input closes. */
  private Process startServer() throws IOException {
    var builder =
        new ProcessBuilder(
            "sh",
            "-c",
            "\"$@\" & read -r line; kill -KILL $!; wait",
            "sh",
            Path.of(System.getProperty("fenceline.root"), "bin", "minio").toString(),
            "server",
            "--address=127.0.0.1:" + serverPort,
            "--certs-dir=" + directory.resolve("certificates"),
            directory.resolve("data").toString());
    builder.environment().put("MINIO_ROOT_USER", credentials.accessKeyId());
    builder.environment().put("MINIO_ROOT_PASSWORD", credentials.secretAccessKey());
    builder.environment().put("MINIO_BROWSER", "off");
    builder.environment().put("MINIO_UPDATE", "off");
    return builder.redirectErrorStream(true).redirectOutput(getLogFile().toFile()).start();
  }

  private void createBucket(boolean hasObjectLock) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        if (client.listBuckets().buckets().isEmpty()) {
          client.createBucket(
              request -> request.bucket(NAME).objectLockEnabledForBucket(hasObjectLock));
        }
        return;
      } catch (SdkException e) {
        if (server.children().noneMatch(ProcessHandle::isAlive)
            || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw new IOException("MinIO did not start: " + Files.readString(getLogFile()), e);
        }
        Futures.sleep(Duration.ofMillis(100));
      }
    }
  }

  private Path getLogFile() {
    return directory.resolve("server.log");
  }

  private static String formatEndpoint(int port) {
    return "http://127.0.0.1:" + port;
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
