package io.fenceline.testing.faults.inject;

import static io.fenceline.protocol.cluster.NodeRole.COORDINATOR;
import static io.fenceline.protocol.cluster.NodeRole.STORE;

import io.fenceline.protocol.cluster.NodeRole;

/** The faults that affect the nodes of one role. */
enum FaultKind {
  KILL,
  /** Kills every node of the role, and starts one of them seconds before the others. */
  KILL_ROLE,
  /** The same, with an old disk under the first node, which must catch up without a leader. */
  KILL_ROLE_WITH_OLD_DISK,
  PAUSE,
  /** Pauses every node of the role, for up to longer than a lease. */
  PAUSE_ROLE,
  PARTITION,
  ONE_WAY_PARTITION,
  /** Separates a node from about half of the others. */
  PARTIAL_PARTITION,
  LOST_REPLIES,
  REPEATED_ELECTIONS,
  CLOCK_FORWARD,
  CLOCK_BACKWARD,
  /** Moves every coordinator's clock by a few seconds. */
  MAJORITY_CLOCK_JUMP,
  SLOW_DISK,
  STALLED_DISK,
  FULL_DISK,
  FAILING_DISK,
  FLIPPED_BITS,
  TRUNCATED_FILE,
  DELETED_FILE,
  /** Flips a bit in every block that the workers share, and restarts only one of them. */
  DAMAGED_BLOCKS,
  OLD_DISK,
  EMPTY_DISK,
  CRASH_AT_STEP,
  PAUSE_AT_STEP,
  /**
   * Resumes a worker with a staged commit after its successor has the lease, but before that
   * commits.
   */
  ZOMBIE_COMMIT;

  /** Returns how often the fault occurs in one round of the role's faults. */
  int getWeight(NodeRole role) {
    return switch (this) {
      case CRASH_AT_STEP -> 6;
      case PAUSE_AT_STEP -> role == NodeRole.WORKER ? 5 : 2;
      case KILL -> 2;
      case ZOMBIE_COMMIT -> role == NodeRole.WORKER ? 4 : 0;
      case KILL_ROLE_WITH_OLD_DISK, REPEATED_ELECTIONS, MAJORITY_CLOCK_JUMP ->
          role == COORDINATOR ? 1 : 0;
      case STALLED_DISK -> role == STORE ? 1 : 0;
      case FAILING_DISK -> role == COORDINATOR ? 0 : 1;
      case DAMAGED_BLOCKS -> role == NodeRole.WORKER ? 2 : 0;
      // A gateway reads no file that it wrote before its start.
      case FLIPPED_BITS, TRUNCATED_FILE, DELETED_FILE, OLD_DISK -> role == NodeRole.GATEWAY ? 0 : 1;
      default -> 1;
    };
  }

  boolean destroysData() {
    return switch (this) {
      case FLIPPED_BITS, TRUNCATED_FILE, DELETED_FILE, DAMAGED_BLOCKS, OLD_DISK, EMPTY_DISK -> true;
      default -> false;
    };
  }
}
