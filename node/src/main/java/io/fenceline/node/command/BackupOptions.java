package io.fenceline.node.command;

import io.fenceline.coordinator.backup.BackupBucket;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupRepository;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.BucketClaim;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The argument that names a backup, and the options with which a bucket is reached. */
final class BackupOptions {
  @Parameters(paramLabel = "BACKUP", description = "A directory, or s3://BUCKET[/PREFIX].")
  private String location;

  @Option(
      names = "--backup-endpoint",
      paramLabel = "URL",
      description = "The server of the backup's bucket. Default: Amazon S3.")
  private @Nullable String endpoint;

  @Option(names = "--backup-region", paramLabel = "NAME", description = "Default: us-east-1.")
  private @Nullable String region;

  @Option(
      names = "--backup-credentials",
      paramLabel = "FILE",
      description =
          "Sets AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for that bucket. Default: the environment.")
  private @Nullable Path credentialsFile;

  /** Returns the name under which the cluster's status reports the backup. */
  String formatDestination() throws IOException {
    if (!location.contains("://")) {
      return formatLocalPath(Path.of(location));
    }
    String url = "s3://" + TierSettings.createDefault(location).getPath();
    return endpoint == null ? url : url + "@" + endpoint;
  }

  String getLocation() {
    return location;
  }

  private static String formatLocalPath(Path path) throws IOException {
    return BucketClaim.readHostName() + ":" + path.toAbsolutePath().normalize();
  }

  /** A bucket keeps its temporary files in {@code directory}. */
  BackupRepository openRepository(ClusterDirectory directory) throws IOException {
    if (!location.contains("://")) {
      if (endpoint != null || region != null || credentialsFile != null) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "The --backup options apply to s3://BUCKET/PREFIX, but %s is a directory"
                .formatted(location));
      }
      return new BackupDirectory(
          Path.of(location), ContentHash.of(formatLocalPath(directory.path())).toString());
    }
    TierSettings settings =
        TierSettings.createDefault(location)
            .withServer(
                endpoint,
                region,
                credentialsFile == null ? null : credentialsFile.toAbsolutePath().toString());
    ObjectTier.checkAccess(settings);
    directory.createDirectory();
    return new BackupBucket(
        ObjectTier.openBucket(settings),
        directory
            .path()
            .resolve("backup-" + ContentHash.of(settings.getPath()).toString().substring(0, 16)));
  }
}
