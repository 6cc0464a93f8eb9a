package io.fenceline.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that all nodes of a cluster share, stored as {@code cluster.json}.
 *
 * @param coordinators the founding coordinators, from which nodes learn the current ones
 * @param copyCount the number of copies of each blob: 3, or the store count if that is lower
 * @param identity the text of the {@link ClusterIdentity}, or null before the first renewal
 */
public record ClusterConfig(
    int formatVersion,
    List<Coordinator> coordinators,
    int gateShardCount,
    int copyCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String identity) {
  public static final int FORMAT_VERSION = 1;
  public static final int DEFAULT_GATE_SHARD_COUNT = 8;
  public static final int DEFAULT_COPY_COUNT = 3;

  /** A coordinator's name and advertised address. */
  public record Coordinator(NodeId nodeId, Address address) {}

  public ClusterConfig {
    if (formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The cluster configuration has format_version=%d; this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    if (coordinators.isEmpty() || gateShardCount < 1 || copyCount < 1) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinator count (%d), gate_shard_count (%d) and copy_count (%d) must be at least 1"
              .formatted(coordinators.size(), gateShardCount, copyCount));
    }
  }

  /** Creates the settings of a new cluster. */
  public ClusterConfig(
      int formatVersion, List<Coordinator> coordinators, int gateShardCount, int copyCount) {
    this(formatVersion, coordinators, gateShardCount, copyCount, null);
  }

  @JsonIgnore
  public ClusterIdentity getClusterIdentity() {
    return identity == null ? ClusterIdentity.INITIAL : new ClusterIdentity(identity);
  }

  public ClusterConfig withRenewedIdentity() {
    return new ClusterConfig(
        formatVersion,
        coordinators,
        gateShardCount,
        copyCount,
        getClusterIdentity().createSuccessor().text());
  }

  /** Returns the fewest receipts from distinct failure domains that a commit accepts. */
  public int getMinCopyCount() {
    return Math.min(2, copyCount);
  }

  /** Returns the catalog, then each gate shard. */
  public List<GroupId> listGroupIds() {
    return GroupId.listGroupIds(gateShardCount);
  }
}
