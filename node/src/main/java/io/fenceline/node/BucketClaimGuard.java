package io.fenceline.node;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.Futures;
import io.fenceline.node.config.BucketClaim;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.HasOriginalClaim;
import io.fenceline.store.tier.TierSettings;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks and writes the {@link BucketClaim} of a coordinator or store. On several hosts, copied
 * files are a replaced disk if another node has its original directory, and otherwise a copy of the
 * cluster. Thread-safe.
 *
 * <p>Invariant: there, a node writes its first claim only once it has reached a quorum. A new node
 * of a copy therefore never counts as an original.
 */
final class BucketClaimGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketClaimGuard.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int POLLS_PER_WARNING = 60;

  private final ClusterDirectory directory;
  private final NodeContext context;
  private final Path dataDirectory;
  private final Address address;
  private final Set<Address> peersWithoutOriginal = ConcurrentHashMap.newKeySet();
  private volatile boolean hasOriginalPeer;
  private volatile boolean isClaimed;

  BucketClaimGuard(ClusterDirectory directory, NodeContext context) {
    this.directory = directory;
    this.context = context;
    dataDirectory = context.getDataDirectory();
    address = context.getNodeInfo().address();
  }

  /** Returns once the node's role may start. Fails with {@code INVALID_STATE} for a copy. */
  void checkDirectory() throws IOException {
    TierSettings tier = directory.readTierSettings();
    List<NodeSpec> nodes =
        directory.readTopology().nodes().stream()
            .filter(node -> node.role() == NodeRole.COORDINATOR || node.role() == NodeRole.STORE)
            .toList();
    if (tier == null) {
      registerHandler();
    } else if (nodes.stream().allMatch(node -> node.address().host().equals(address.host()))) {
      BucketClaim.createForLocalHost(tier.getPath())
          .bindDirectory(
              dataDirectory,
              nodes.stream()
                  .map(node -> dataDirectory.resolveSibling(node.nodeId().name()))
                  .toList());
      registerHandler();
    } else {
      BucketClaim claim = BucketClaim.createForLocalHost(tier.getPath());
      // A volume on another machine has its original inode, and must not answer.
      claim.checkDirectory(dataDirectory, List.of());
      registerHandler();
      awaitOriginalPeer(
          claim,
          nodes.stream().map(NodeSpec::address).filter(peer -> !peer.equals(address)).toList());
      if (claim.readState(dataDirectory) != BucketClaim.State.UNCLAIMED) {
        claim.writeClaim(dataDirectory);
      }
    }
    PeriodicTask.startOnPlatformThread("bucket-claim", POLL_INTERVAL, this::writeFirstClaim);
  }

  private void registerHandler() {
    context.getRouter().register(HasOriginalClaim.class, this::hasOriginalClaim);
  }

  private boolean hasOriginalClaim(HasOriginalClaim request) {
    peersWithoutOriginal.add(request.sender());
    try {
      return BucketClaim.createForLocalHost(request.bucketPath()).readState(dataDirectory)
          == BucketClaim.State.ORIGINAL;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitOriginalPeer(BucketClaim claim, List<Address> peers) throws IOException {
    var request = new HasOriginalClaim(claim.bucketPath(), address);
    for (int pollCount = 0;
        claim.readState(dataDirectory) == BucketClaim.State.REPLACED;
        pollCount++) {
      // One more round follows the last answer, so that every peer hears this node before it exits.
      boolean isCopy = peersWithoutOriginal.containsAll(peers);
      peers.stream().map(peer -> queryPeer(peer, request)).toList().forEach(Futures::await);
      if (hasOriginalPeer) {
        return;
      }
      if (isCopy) {
        throw claim.createCopyError(
            dataDirectory, "a node of another cluster", claim.describeClusterFiles());
      }
      if (pollCount % POLLS_PER_WARNING == 0) {
        LOGGER.warn(
            "{} has copied files, so this node waits until one of {} runs on its original data directory. If all hosts were moved, and the original cluster will never run again, delete {}",
            dataDirectory,
            peers,
            claim.describeClusterFiles());
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private CompletableFuture<?> queryPeer(Address peer, HasOriginalClaim request) {
    return context
        .getTransport()
        .send(peer, request)
        .thenAccept(isOriginal -> {
          if (isOriginal) {
            hasOriginalPeer = true;
          } else {
            peersWithoutOriginal.add(peer);
          }
        })
        .exceptionally(_ -> null);
  }

  /** Also covers a bucket that is added while the node runs. */
  private void writeFirstClaim() {
    TierSettings tier = isClaimed || !context.isRegistered() ? null : directory.readTierSettings();
    if (tier == null) {
      return;
    }
    try {
      BucketClaim claim = BucketClaim.createForLocalHost(tier.getPath());
      if (claim.readState(dataDirectory) == BucketClaim.State.UNCLAIMED) {
        claim.writeClaim(dataDirectory);
      }
      isClaimed = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
