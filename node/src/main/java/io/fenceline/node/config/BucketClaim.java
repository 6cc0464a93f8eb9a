package io.fenceline.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.MachineIds;
import io.fenceline.core.NodeId;
import io.fenceline.store.tier.TierSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records the location of a data directory that uses a bucket, and refuses a copy of it. A copied
 * cluster has the original's namespaces and tokens, so each would delete the other's objects.
 *
 * @param bucketPath the bucket's name and prefix
 */
public record BucketClaim(String bucketPath, String hostName, String machineId) {
  private static final Path HOST_NAME_FILE = Path.of("/proc/sys/kernel/hostname");

  /** The file holds its line twice. A corrupt one counts as missing. */
  private static final Pattern CONTENT =
      Pattern.compile("((?<inode>\\S+) (?<host>\\S*) (?<machine>\\w+) (?<path>.+)\n)\\1");

  /** Whether a directory has no claim, the inode of its claim, or another inode. */
  public enum State {
    UNCLAIMED,
    ORIGINAL,
    REPLACED
  }

  public static BucketClaim createForLocalHost(String bucketPath) throws IOException {
    return new BucketClaim(bucketPath, readHostName(), MachineIds.readLocalId());
  }

  /** Reads the host's name without a DNS lookup. It is empty except on Linux. */
  public static String readHostName() throws IOException {
    return readText(HOST_NAME_FILE).strip();
  }

  /**
   * Records the location of {@code original} in a node's directory that has no claim, as in release
   * 0.4.0, if that cluster still has the node and the same bucket.
   */
  public static void inheritClaim(
      ClusterDirectory directory, ClusterDirectory original, NodeId nodeId) throws IOException {
    TierSettings tier = directory.readTierSettings();
    Path dataDirectory = directory.getDataDirectory(nodeId);
    Path originalData = original.getDataDirectory(nodeId);
    if (tier == null || !Files.exists(dataDirectory) || !Files.exists(originalData)) {
      return;
    }
    TierSettings originalTier = original.readTierSettings();
    BucketClaim claim = createForLocalHost(tier.getPath());
    Path file = claim.getFile(dataDirectory);
    if (originalTier != null
        && originalTier.getPath().equals(tier.getPath())
        && !Files.exists(file)) {
      DurableFiles.writeAtomically(file, claim.formatLocation(originalData).getBytes(UTF_8));
    }
  }

  /** Writes the claim unless {@link #checkDirectory} fails. */
  public void bindDirectory(Path dataDirectory, List<Path> clusterDirectories) throws IOException {
    checkDirectory(dataDirectory, clusterDirectories);
    writeClaim(dataDirectory);
  }

  /**
   * Fails with {@code INVALID_STATE} for a copy. A renamed directory or host is none. Nor is a
   * replaced disk, unless all of {@code clusterDirectories} are replaced.
   *
   * @param clusterDirectories the data directories of all coordinators and stores, or none if they
   *     are on several hosts
   */
  public void checkDirectory(Path dataDirectory, List<Path> clusterDirectories) throws IOException {
    Path file = getFile(dataDirectory);
    String storedText = readText(file);
    Matcher stored = CONTENT.matcher(storedText);
    if (stored.matches()) {
      Path original = Path.of(stored.group("path"));
      boolean isAtOriginalPath =
          Files.exists(original) && Files.isSameFile(original, dataDirectory);
      boolean hasOriginal = !isAtOriginalPath && readText(getFile(original)).equals(storedText);
      boolean hasOtherHostName = !stored.group("host").equals(hostName);
      // Either can change alone at a restart: a container's name, or a diskless machine's id.
      boolean isOnOtherMachine = hasOtherHostName && !stored.group("machine").equals(machineId);
      boolean hasOtherInode = !stored.group("inode").equals(readInode(dataDirectory));
      List<Path> replacedClaims =
          hasOtherInode ? listReplacedClaims(clusterDirectories) : List.of();
      boolean isFileCopy =
          hasOtherInode && (!isAtOriginalPath || hasOtherHostName || !replacedClaims.isEmpty());
      if (hasOriginal || isOnOtherMachine || isFileCopy) {
        throw createCopyError(
            dataDirectory,
            "%s on host '%s'".formatted(original, stored.group("host")),
            replacedClaims.contains(file) ? replacedClaims : file);
      }
    } else {
      // A new claim would make the other nodes take the copy for the original.
      List<Path> replacedClaims = listReplacedClaims(clusterDirectories);
      if (!replacedClaims.isEmpty()) {
        throw createCopyError(dataDirectory, "a node of another cluster", replacedClaims);
      }
    }
  }

  public void writeClaim(Path dataDirectory) throws IOException {
    Path file = getFile(dataDirectory);
    String text = formatLocation(dataDirectory);
    if (!text.equals(readText(file))) {
      DurableFiles.writeAtomically(file, text.getBytes(UTF_8));
    }
  }

  public State readState(Path dataDirectory) throws IOException {
    Matcher stored = CONTENT.matcher(readText(getFile(dataDirectory)));
    if (!stored.matches()) {
      return State.UNCLAIMED;
    }
    return stored.group("inode").equals(readInode(dataDirectory)) ? State.ORIGINAL : State.REPLACED;
  }

  public String describeClusterFiles() {
    return formatFileName() + " in the data directory of every coordinator and store";
  }

  public FencelineException createCopyError(Path dataDirectory, String original, Object files) {
    return new FencelineException(
        ErrorCode.INVALID_STATE,
        "%s is a copy of %s, and would delete that cluster's objects in s3://%s. Copy the objects to another prefix and edit url in object-store.json or, if the original will never run again, delete %s"
            .formatted(dataDirectory, original, bucketPath, files));
  }

  /**
   * Returns the claim files of {@code dataDirectories} if all have new inodes, and otherwise none.
   */
  private List<Path> listReplacedClaims(List<Path> dataDirectories) {
    List<Path> files = new ArrayList<>();
    for (Path dataDirectory : dataDirectories) {
      try {
        State state = readState(dataDirectory);
        if (state == State.ORIGINAL) {
          return List.of();
        }
        if (state == State.REPLACED) {
          files.add(getFile(dataDirectory));
        }
      } catch (IOException _) {
        // Another node's failed disk must not stop this one.
        return List.of();
      }
    }
    return files;
  }

  private Path getFile(Path dataDirectory) {
    return dataDirectory.resolve(formatFileName());
  }

  private String formatFileName() {
    return "bucket-" + ContentHash.of(bucketPath.getBytes(UTF_8));
  }

  private String formatLocation(Path directory) throws IOException {
    return (readInode(directory)
            + " "
            + hostName
            + " "
            + machineId
            + " "
            + directory.toRealPath()
            + "\n")
        .repeat(2);
  }

  private static String readInode(Path directory) throws IOException {
    return Files.getAttribute(directory, "unix:ino").toString();
  }

  private static String readText(Path file) throws IOException {
    return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
  }
}
