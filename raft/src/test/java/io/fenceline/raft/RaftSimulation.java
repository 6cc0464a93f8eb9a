package io.fenceline.raft;

import io.fenceline.raft.storage.GroupSeeder;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Runs one group of 3 or 5 members through crashes, pauses, cut links and old or empty disks. The
 * seed determines the whole execution, including how frequent each kind of fault is.
 */
final class RaftSimulation {
  private static final int FAULT_COUNT = 150;
  private static final long MAX_OUTAGE_MILLIS = 8_000;
  private static final int RECOVERY_TIMEOUT_SECONDS = 60;

  /** {@code violation} is empty if every invariant held. */
  record Report(long seed, String violation, long eventCount, Map<String, Long> situationCounts) {}

  private enum Fault {
    RESTART,
    RESTART_ALL,
    PAUSE,
    EMPTY_DISK,
    OLD_DISK,
    ROLLBACK,
    CUT_LINK,
    CUT_SENDING,
    CUT_RECEIVING,
    PARTITION,
    ELECTION_TIMEOUT
  }

  private final SplittableRandom random;
  private final RaftNetwork network;
  private final RaftInvariants invariants;
  private final List<Fault> weightedFaults = new ArrayList<>(List.of(Fault.RESTART));
  private final Map<String, Double> triggerProbabilities = new HashMap<>();
  private final Map<Address, SimulatedDisk> disks = new LinkedHashMap<>();
  private final Map<Address, List<SimulatedDisk>> backups = new HashMap<>();
  private final Set<Address> damagedMembers = new HashSet<>();
  private final boolean damagesMajority;
  private int remainingFaultCount = FAULT_COUNT;

  private RaftSimulation(long seed) {
    random = new SplittableRandom(seed);
    network = new RaftNetwork(random, random.nextBoolean() ? 3 : 5);
    network.slowFraction = random.nextInt(3) * 0.03;
    invariants = new RaftInvariants(network, this::triggerFault);
    damagesMajority = random.nextBoolean();
    for (Fault fault : Fault.values()) {
      weightedFaults.addAll(Collections.nCopies(random.nextInt(3) * random.nextInt(4), fault));
    }
    for (Address member : network.members) {
      disks.put(member, new SimulatedDisk());
      backups.put(member, new ArrayList<>(List.of(new SimulatedDisk())));
      startProcess(member);
    }
  }

  static Report runSeed(long seed) {
    var simulation = new RaftSimulation(seed);
    RaftInvariants invariants = simulation.invariants;
    try {
      simulation.runFaultPhase();
      simulation.awaitRecovery();
    } catch (RuntimeException e) {
      // The model assumes the invariants, so it can fail after a violation.
      if (invariants.getViolation().isEmpty()) {
        throw new AssertionError("The simulation failed with seed " + seed, e);
      }
    }
    return new Report(
        seed,
        invariants.getViolation(),
        simulation.network.getEventCount(),
        invariants.getSituationCounts());
  }

  private void runFaultPhase() {
    while (remainingFaultCount > 0) {
      network.runEvents(drawDurationMillis());
      disks.forEach((member, disk) -> backups.get(member).add(disk.createCopy()));
      injectFaults(chooseMember());
    }
  }

  /** Aims faults at a member that has just voted, acknowledged, copied or the like. */
  private void triggerFault(String situation, SimulatedMember process) {
    double probability =
        triggerProbabilities.computeIfAbsent(
            situation, _ -> random.nextBoolean() ? 0 : Math.pow(random.nextDouble(), 3));
    if (random.nextDouble() < probability) {
      network.schedule(null, random.nextLong(5), () -> injectFaults(process.address));
    }
  }

  /** A member often has several faults at once. */
  private void injectFaults(Address member) {
    do {
      injectFault(member);
    } while (random.nextBoolean());
  }

  private void injectFault(Address member) {
    if (remainingFaultCount-- <= 0) {
      return;
    }
    Optional<SimulatedMember> process = Optional.ofNullable(network.processes.get(member));
    List<SimulatedDisk> copies = backups.get(member);
    long durationMillis = drawDurationMillis();
    switch (weightedFaults.get(random.nextInt(weightedFaults.size()))) {
      case RESTART -> restartProcess(member);
      case RESTART_ALL -> network.members.forEach(this::restartProcess);
      case PAUSE ->
          process.ifPresent(each -> each.resumeMillis = network.getMillis() + durationMillis);
      case EMPTY_DISK -> replaceDisk(member, 1);
      case OLD_DISK -> replaceDisk(member, 1 + random.nextInt(copies.size()));
      case ROLLBACK -> replaceDisk(member, copies.size());
      case CUT_LINK -> network.cutLink(member, chooseMember(), durationMillis);
      case CUT_SENDING ->
          network.members.forEach(peer -> network.cutLink(member, peer, drawDurationMillis()));
      case CUT_RECEIVING ->
          network.members.forEach(peer -> network.cutLink(peer, member, drawDurationMillis()));
      case PARTITION -> moveAcrossPartition(member);
      case ELECTION_TIMEOUT ->
          process.ifPresent(each -> each.execute(each.node::handleElectionTimeout));
    }
  }

  private void moveAcrossPartition(Address member) {
    if (!network.partitionedMembers.remove(member)) {
      network.partitionedMembers.add(member);
    }
  }

  private Address chooseMember() {
    return network.members.get(random.nextInt(network.members.size()));
  }

  private long drawDurationMillis() {
    return random.nextLong(MAX_OUTAGE_MILLIS >> (2 * random.nextInt(4)));
  }

  /** Restores the last of the first {@code backupCount} backups, and drops the later ones. */
  private void replaceDisk(Address member, int backupCount) {
    if (damagesMajority ? hasNewerDisk(member) : keepsIntactMajority(member)) {
      List<SimulatedDisk> copies = backups.get(member);
      copies.subList(backupCount, copies.size()).clear();
      restartProcess(member);
      disks.put(member, copies.getLast().createCopy());
      damagedMembers.add(member);
    }
  }

  /** Returns whether another disk has every committed entry and the term that this one has. */
  private boolean hasNewerDisk(Address member) {
    SimulatedDisk disk = disks.get(member);
    return disks.values().stream()
        .anyMatch(other ->
            !other.equals(disk)
                && other.term >= disk.term
                && other.getPosition().isAtLeast(disk.getPosition()));
  }

  private boolean keepsIntactMajority(Address member) {
    network.processes.values().stream()
        .filter(RaftSimulation::isOpen)
        .forEach(process -> damagedMembers.remove(process.address));
    return damagedMembers.contains(member) || damagedMembers.size() < network.members.size() / 2;
  }

  private void restartProcess(Address member) {
    SimulatedMember process = network.processes.remove(member);
    if (process != null) {
      process.isCrashed = true;
      network.schedule(null, drawDurationMillis() / 8, () -> startProcess(member));
    }
  }

  private void startProcess(Address member) {
    network.processes.put(
        member, new SimulatedMember(member, disks.get(member), network, invariants));
  }

  private void awaitRecovery() {
    network.partitionedMembers.clear();
    network.slowFraction = 0;
    if (invariants.getCommittedCount() == 0 && isQuorumErasedAfterElections()) {
      List<Address> erasedMembers =
          network.members.stream().filter(member -> disks.get(member).term == 0).toList();
      network.runEvents(MAX_OUTAGE_MILLIS + RECOVERY_TIMEOUT_SECONDS * 1_000L);
      for (Address member : erasedMembers) {
        SimulatedMember process = network.processes.get(member);
        invariants.check(
            process.getGate().getPhase() == VoteGate.Phase.CLOSED,
            RaftInvariants.Invariant.ERASED_QUORUM_STAYS_CLOSED,
            process);
      }
      return;
    }
    network.runEvents(MAX_OUTAGE_MILLIS);
    // A group with a quorum of empty disks waits for a forced recovery.
    if (disks.values().stream().filter(SimulatedDisk::isEmpty).count() > disks.size() / 2
        && invariants.getCommittedCount() > 0) {
      return;
    }
    long committedCount = invariants.getCommittedCount();
    Predicate<SimulatedMember> hasRecovered =
        process -> isOpen(process) && process.node.committedIndex > committedCount;
    Collection<SimulatedMember> processes = network.processes.values();
    for (int second = 0;
        second < RECOVERY_TIMEOUT_SECONDS && !processes.stream().allMatch(hasRecovered);
        second++) {
      network.runEvents(1_000);
    }
    processes.forEach(process ->
        invariants.check(
            hasRecovered.test(process), RaftInvariants.Invariant.GROUP_RECOVERS, process));
  }

  /**
   * Returns whether a quorum lost its disks after elections. The remaining disks would be the same
   * if their entries had been committed.
   */
  private boolean isQuorumErasedAfterElections() {
    return disks.values().stream().filter(disk -> disk.term == 0).count() > disks.size() / 2
        && disks.values().stream()
            .anyMatch(disk -> disk.getPosition().index() > GroupSeeder.LAST_INDEX);
  }

  private static boolean isOpen(SimulatedMember process) {
    return process.getGate().getPhase() == VoteGate.Phase.OPEN;
  }
}
