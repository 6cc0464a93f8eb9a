package io.fenceline.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records the location of a data directory that uses a bucket, and refuses a copy of it. A copied
 * cluster has the original's namespaces and tokens, so each would delete the other's objects.
 *
 * @param bucketPath the bucket's name and prefix
 */
record BucketClaim(String bucketPath, String hostName) {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

  /** The file holds its line twice. A corrupt one counts as missing. */
  private static final Pattern CONTENT =
      Pattern.compile("((?<inode>\\S+) (?<host>\\S*) (?<path>.+)\n)\\1");

  /** Reads the host's name without a DNS lookup. It is empty except on Linux. */
  static BucketClaim createForLocalHost(String bucketPath) throws IOException {
    return new BucketClaim(bucketPath, readText(HOST_NAME_FILE).strip());
  }

  /**
   * Fails with {@code INVALID_STATE} for a copy. A directory that has moved on its host is none.
   */
  void claimDirectory(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve("bucket-" + ContentHash.of(bucketPath.getBytes(UTF_8)));
    String inode = Files.getAttribute(dataDirectory, "unix:ino").toString();
    String storedText = readText(file);
    Matcher stored = CONTENT.matcher(storedText);
    if (stored.matches()) {
      Path original = Path.of(stored.group("path"));
      boolean hasOriginal =
          readText(original.resolve(file.getFileName())).equals(storedText)
              && !Files.isSameFile(original, dataDirectory);
      // A renamed host, or a volume that is attached to another, keeps its inodes.
      boolean isFromOtherHost =
          !stored.group("host").equals(hostName) && !stored.group("inode").equals(inode);
      if (hasOriginal || isFromOtherHost) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "%s is a copy of %s on host '%s', and would delete that cluster's objects in s3://%s. Copy the objects to another prefix and edit url in object-store.json or, if the original will never run again, delete %s"
                .formatted(dataDirectory, original, stored.group("host"), bucketPath, file));
      }
    }
    String text = (inode + " " + hostName + " " + dataDirectory.toRealPath() + "\n").repeat(2);
    if (!text.equals(storedText)) {
      DurableFiles.writeAtomically(file, text.getBytes(UTF_8));
    }
  }

  private static String readText(Path file) throws IOException {
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }
}
