package io.fenceline.cli;

import io.fenceline.cli.runs.RunCommand;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;

/**
 * Initializes on other cores what most commands need, while picocli parses the arguments. Each task
 * only fills the caches of the JDK and Jackson. journal/cli-startup.md has the measurements.
 */
final class Preloader {
  static final String SAMPLE_RUN =
      """
      {"run_id": "r0", "flow_id": "%s", "mode": "batch", "state": "succeeded", "owner": "admin",
       "flow_name": "sample", "params": {"n": 1.5}, "submit_time": "2024-01-02T00:00:00.5Z",
       "finish_time": "2024-01-02T00:00:01Z", "notes": [], "shared_columns": [], "task_times": {}}
      """
          .replace("%s", "0".repeat(64));

  private static final String SAMPLE_CONFIG =
      """
      {"format_version": 1, "gateways": ["http://localhost"], "token": "none"}
      """;

  private Preloader() {}

  static void startThreads() {
    Thread.Builder threads = Thread.ofPlatform().daemon().name("preload");
    threads.start(Preloader::preloadResponses);
    threads.start(Preloader::preloadOptions);
    threads.start(Preloader::preloadRequests);
  }

  private static void preloadResponses() {
    Codec.fromJson(SAMPLE_CONFIG, ClientConfig.class);
    Codec.toJson(Codec.fromJson(SAMPLE_RUN, Run.class));
  }

  /** The JDK generates a proxy class for each type of annotation. */
  private static void preloadOptions() {
    for (Field field : RunCommand.class.getDeclaredFields()) {
      field.getAnnotations();
    }
    Times.format(Times.parse("2024-01-02T00:00:00Z"));
    try {
      URI.create("http://localhost").toURL().openConnection();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A run's last line of progress has a fraction, and System.exit asks for this logger.
    var _ = String.format(Locale.ROOT, "%.1f", 0.0);
    var _ = System.getLogger("java.lang.Runtime").isLoggable(System.Logger.Level.DEBUG);
  }

  private static void preloadRequests() {
    // Jackson's parsers use this class, whose initializer computes powers of five for 20 ms.
    var _ = BigDecimal.ONE;
    RunRequest request =
        RunRequest.builder("").setFrom(Instant.EPOCH).build().prepareSubmission(Duration.ZERO);
    Codec.toJson(Codec.getJsonMapper().valueToTree(request));
  }
}
