package io.fenceline.protocol.admin;

import io.fenceline.core.ContentHash;
import org.jspecify.annotations.Nullable;

/**
 * A complete backup, as the catalog's registry has it: the last one of any kind under {@link #KEY},
 * and that of each follower's destination under {@link #formatFollowerKey}.
 *
 * @param startTime it has everything that was acknowledged before this time of the coordinators
 * @param isContinuous whether a later one should follow within seconds
 * @param destination its name in the cluster's status; null before release 0.7.0
 * @param restoreId the catalog's, which tells the entries that a restored cluster has inherited
 */
public record BackupState(
    long startTime, boolean isContinuous, @Nullable String destination, long restoreId) {
  public static final String NAMESPACE = "backup";
  public static final String KEY = "last";
  public static final String FOLLOWER_KEY_PREFIX = "follower/";

  public static String formatFollowerKey(String destination) {
    return FOLLOWER_KEY_PREFIX + ContentHash.of(destination);
  }
}
