package io.fenceline.protocol.admin;

/**
 * The last complete backup, as the catalog's registry has it.
 *
 * @param startTime it has everything that was acknowledged before this time
 * @param isContinuous whether a later one should follow within seconds
 */
public record BackupState(long startTime, boolean isContinuous) {
  public static final String NAMESPACE = "backup";
  public static final String KEY = "last";
}
