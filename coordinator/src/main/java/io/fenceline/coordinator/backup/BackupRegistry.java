package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.catalog.CatalogCommand.DeleteEntry;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;

/** Writes the entries from which the cluster's status tells the age of each backup. */
public final class BackupRegistry {
  private final NodeContext context;
  private final CatalogClient catalog;

  public BackupRegistry(NodeContext context) {
    this.context = context;
    catalog = new CatalogClient(context);
  }

  /** Makes the status ignore a follower until it reports again. */
  public void forgetFollower(String destination) {
    List<RegistryEntry> followers = listFollowers();
    String key = BackupState.formatFollowerKey(destination);
    if (followers.stream().noneMatch(entry -> entry.key().equals(key))) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "The cluster knows no continuous backup to '%s', only those to %s"
              .formatted(
                  destination,
                  followers.stream()
                      .map(entry -> entry.decodeValue(BackupState.class).destination())
                      .toList()));
    }
    deleteEntry(key);
  }

  /**
   * Also forgets the destination's follower if the backup is not continuous, and the followers of
   * the cluster that this one was restored from.
   */
  void recordBackup(String destination, long startTime, boolean isContinuous) {
    long restoreId = context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).restoreId();
    byte[] value = Codec.encode(new BackupState(startTime, isContinuous, destination, restoreId));
    String key = BackupState.formatFollowerKey(destination);
    if (isContinuous) {
      catalog.putEntry(BackupState.NAMESPACE, key, value, RegistryEntry.ANY_VERSION);
    }
    catalog.putEntry(BackupState.NAMESPACE, BackupState.KEY, value, RegistryEntry.ANY_VERSION);
    for (RegistryEntry entry : listFollowers()) {
      if (entry.decodeValue(BackupState.class).restoreId() != restoreId
          || (!isContinuous && entry.key().equals(key))) {
        deleteEntry(entry.key());
      }
    }
  }

  private List<RegistryEntry> listFollowers() {
    return catalog.listEntries(BackupState.NAMESPACE, BackupState.FOLLOWER_KEY_PREFIX);
  }

  private void deleteEntry(String key) {
    catalog.call(new DeleteEntry(BackupState.NAMESPACE, key));
  }
}
