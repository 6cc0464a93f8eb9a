package io.fenceline.raft;

import io.fenceline.raft.SimulatedDisk.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Records what a simulated group elects and commits, and the first invariant that it violates. */
final class RaftInvariants {
  enum Invariant {
    ONE_LEADER_IN_A_TERM,
    /**
     * A leader has every entry that is committed in an earlier term, before or after its election.
     */
    LEADER_HAS_COMMITTED_ENTRIES,
    COMMITTED_ENTRIES_AGREE,
    /** No replica overwrites an entry that it has applied. */
    APPLIED_ENTRY_IS_KEPT,
    /** A voter has every entry that was committed when its process started. */
    VOTER_HAS_CAUGHT_UP,
    /** A confirmed read sees every entry that was committed when it started. */
    READ_IS_CURRENT,
    /** A quorum that may have erased a commit takes no part in the group. */
    ERASED_QUORUM_STAYS_CLOSED,
    /** Once the faults end, every gate opens and every replica applies new entries. */
    GROUP_RECOVERS
  }

  private record Commit(Entry entry, long term) {}

  private final RaftNetwork network;
  private final BiConsumer<String, SimulatedMember> situationListener;
  private final List<Commit> commits = new ArrayList<>();
  private final NavigableMap<Long, SimulatedDisk> leaderDisks = new TreeMap<>();
  private final Map<String, Long> situationCounts = new TreeMap<>();
  private long entryCount;
  private String violation = "";

  RaftInvariants(RaftNetwork network, BiConsumer<String, SimulatedMember> situationListener) {
    this.situationListener = situationListener;
    this.network = network;
  }

  Entry createEntry(long term) {
    return new Entry(term, ++entryCount);
  }

  long getCommittedCount() {
    return commits.size();
  }

  /** Returns the first violation, or an empty string. */
  String getViolation() {
    return violation;
  }

  Map<String, Long> getSituationCounts() {
    return situationCounts;
  }

  void recordSituation(String name, SimulatedMember process) {
    situationCounts.merge(name, 1L, Long::sum);
    situationListener.accept(name, process);
  }

  void recordElection(SimulatedMember leader) {
    recordSituation("election", leader);
    SimulatedDisk disk = leader.node.disk;
    check(
        leaderDisks.put(disk.term, disk.createCopy()) == null,
        Invariant.ONE_LEADER_IN_A_TERM,
        leader);
    for (int index = 1; index <= commits.size(); index++) {
      Commit commit = commits.get(index - 1);
      check(
          commit.term() > disk.term || disk.hasEntry(index, commit.entry()),
          Invariant.LEADER_HAS_COMMITTED_ENTRIES,
          leader);
    }
  }

  void recordCommit(SimulatedMember process, long index, Entry entry) {
    if (index > commits.size()) {
      recordSituation("commit", process);
      commits.add(new Commit(entry, process.getTerm()));
      for (SimulatedDisk disk : leaderDisks.tailMap(process.getTerm(), false).values()) {
        check(disk.hasEntry(index, entry), Invariant.LEADER_HAS_COMMITTED_ENTRIES, process);
      }
    }
    check(
        commits.get((int) index - 1).entry().equals(entry),
        Invariant.COMMITTED_ENTRIES_AGREE,
        process);
  }

  void checkReplacement(SimulatedMember process, long index) {
    if (process.node.log.getEntry(index) != null) {
      recordSituation("replaced_entry", process);
    }
    check(index > process.node.committedIndex, Invariant.APPLIED_ENTRY_IS_KEPT, process);
  }

  void checkVoter(SimulatedMember voter) {
    recordSituation("vote", voter);
    for (int index = 1; index <= voter.committedCountAtStart; index++) {
      check(
          voter.node.disk.hasEntry(index, commits.get(index - 1).entry()),
          Invariant.VOTER_HAS_CAUGHT_UP,
          voter);
    }
  }

  void checkRead(SimulatedMember leader, long committedCountAtStart) {
    recordSituation("read", leader);
    check(leader.node.committedIndex >= committedCountAtStart, Invariant.READ_IS_CURRENT, leader);
  }

  /** It does not throw, because a future would hide the exception. */
  void check(boolean holds, Invariant invariant, SimulatedMember process) {
    if (!holds && violation.isEmpty()) {
      violation = "%s at %d ms: %s".formatted(invariant, network.getMillis(), process.getState());
    }
  }
}
