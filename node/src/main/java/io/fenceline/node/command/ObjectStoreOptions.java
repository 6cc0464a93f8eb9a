package io.fenceline.node.command;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.store.tier.EndpointCheck;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.store.tier.TierSettings;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that set up or change a cluster's object store. An absent one keeps its setting. */
final class ObjectStoreOptions {
  @Option(
      names = "--object-store",
      paramLabel = "URL",
      description =
          "Move old results and segments to s3://BUCKET[/PREFIX]. See docs/object-store.md.")
  private @Nullable String url;

  @Option(names = "--s3-endpoint", paramLabel = "URL", description = "Default: Amazon S3's.")
  private @Nullable String endpoint;

  @Option(names = "--s3-region", paramLabel = "NAME", description = "Default: us-east-1.")
  private @Nullable String region;

  @Option(
      names = "--s3-credentials",
      paramLabel = "FILE",
      description = "Sets AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Default: the environment.")
  private @Nullable Path credentialsFile;

  @Option(
      names = "--move-after",
      paramLabel = "DURATION",
      description = "The age at which a blob moves to the object store. Default: 7d.")
  private @Nullable String moveAfter;

  @Option(
      names = "--local-percent",
      paramLabel = "N",
      description = "Above this share of its space, a store moves its oldest blobs. Default: 50.")
  private @Nullable Integer localPercent;

  @Option(
      names = "--delete-after",
      paramLabel = "DURATION",
      description =
          "Delete each object that has been dead for this long. A disk image of the cluster then deletes them too. Default: never.")
  private @Nullable String deleteAfter;

  /** Returns the directory's settings with the options applied, or null if none is given. */
  @Nullable TierSettings resolveSettings(ClusterDirectory directory) {
    if (Stream.of(url, endpoint, region, credentialsFile, moveAfter, localPercent, deleteAfter)
        .allMatch(Objects::isNull)) {
      return null;
    }
    TierSettings current = directory.readTierSettings();
    boolean hasBucket = current != null;
    if (current == null) {
      if (url == null) {
        throw createError("The cluster has no object store: add --object-store s3://BUCKET");
      }
      current = TierSettings.createDefault(url);
    }
    var settings =
        new TierSettings(
            current.formatVersion(),
            requireNonNullElse(url, current.url()),
            endpoint == null ? current.endpoint() : endpoint,
            requireNonNullElse(region, current.region()),
            credentialsFile == null
                ? current.credentialsFile()
                : credentialsFile.toAbsolutePath().toString(),
            moveAfter == null
                ? current.moveAfterSeconds()
                : parseSeconds("--move-after", moveAfter),
            requireNonNullElse(localPercent, current.localPercent()),
            resolveDeletionDelay(current),
            /* isDeletionRequested= */ true);
    if (!settings.getPath().equals(current.getPath())) {
      throw createError(
          "The cluster's blobs are in %s, so --object-store cannot change. See docs/object-store.md"
              .formatted(current.url()));
    }
    ObjectTier.checkAccess(settings);
    if (hasBucket && !Objects.equals(settings.endpoint(), current.endpoint())) {
      EndpointCheck.checkChange(current, settings);
    }
    ObjectTier.checkConditionalWrites(settings);
    return settings;
  }

  private @Nullable Long resolveDeletionDelay(TierSettings current) {
    if (deleteAfter == null) {
      return current.deleteAfterSeconds();
    }
    return deleteAfter.equals("never") ? null : parseSeconds("--delete-after", deleteAfter);
  }

  private static long parseSeconds(String option, String text) {
    long nanos = Times.parseDuration(text).orElse(0);
    if (nanos < Times.SECOND) {
      throw createError(
          "Invalid %s '%s': expected a duration of at least 1s, such as 12h or 7d"
              .formatted(option, text));
    }
    return nanos / Times.SECOND;
  }

  private static FencelineException createError(String message) {
    return new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
