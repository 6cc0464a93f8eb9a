package io.fenceline.raft;

/**
 * A coordinator's options.
 *
 * @param snapshotEntryCount the number of commands after which a group takes a snapshot
 * @param trustsDisk the operator's statement that the data directory is exactly as this node last
 *     left it, which opens the vote gates without the peers. If it is wrong, acknowledged commits
 *     can be lost; use it only to regain a quorum while a member is down (journal/vote-gate.md)
 */
public record RaftSettings(int snapshotEntryCount, boolean trustsDisk) {
  public static final RaftSettings DEFAULT = new RaftSettings(100_000, false);
}
