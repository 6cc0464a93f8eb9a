package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.Directories;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.raft.state.ListMachine;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.storage.GroupSeeder;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaftRecoveryTest {
  /** Longer than two of JRaft's election timeouts. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  @TempDir Path directory;

  @Test
  void electsNoLeaderAmongStaleReplicasUntilIntactMemberReturns() throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      stopWithOneIntactDisk(raft);

      raft.startNode(0, false);
      raft.startNode(1, false);
      await().during(OBSERVATION_TIME).until(() -> raft.findLeader().isEmpty());
      raft.startNode(2, false);

      raft.commitValues(1);
      IntStream.range(0, 3).forEach(raft::awaitAcknowledgedValues);
    }
  }

  /** Shows that the scenario above does lose data when nothing prevents it. */
  @Test
  void losesAcknowledgedEntriesWithoutVoteGate() throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      stopWithOneIntactDisk(raft);

      raft.startNode(0, true);
      raft.startNode(1, true);

      assertThat(readValues(raft.getGroup(raft.awaitLeader()))).doesNotContain("value-10");
    }
  }

  /** No member can win an election until another has copied its log, without a leader. */
  @ParameterizedTest
  @ValueSource(ints = {3, 150})
  void copiesEntriesOrSnapshotToMajorityOfOldDisks(int missedValueCount) throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      raft.commitValues(5);
      raft.stopAllNodes();
      raft.saveDisks("old");
      raft.startAllNodes();
      raft.commitValues(missedValueCount);
      raft.awaitAcknowledgedValues(2);
      raft.stopAllNodes();
      raft.restoreDisk("old", 0);
      raft.restoreDisk("old", 1);

      raft.startAllNodes();
      raft.commitValues(1);

      IntStream.range(0, 3).forEach(raft::awaitAcknowledgedValues);
    }
  }

  @Test
  void replacesUncommittedEntriesWhileCopyingLog() throws IOException {
    try (var raft = new RaftFixture(directory, 2)) {
      raft.commitValues(5);
      raft.stopAllNodes();
      raft.saveDisks("common");
      raft.startAllNodes();
      int leader = raft.awaitLeader();
      raft.stopNode(1 - leader);
      IntStream.range(0, 20)
          .forEach(index -> raft.getGroup(leader).propose("uncommitted-" + index));
      await().until(() -> raft.findLeader().isEmpty());
      raft.stopAllNodes();
      raft.saveDisks("divergent");
      raft.restoreDisk("common", leader);
      raft.startAllNodes();
      raft.commitValues(25);
      raft.stopAllNodes();
      raft.restoreDisk("divergent", leader);

      raft.startAllNodes();
      raft.commitValues(1);

      IntStream.range(0, 2).forEach(raft::awaitAcknowledgedValues);
    }
  }

  @Test
  void restartsReplicaOfFiveWhileAnotherIsDown() {
    try (var raft = new RaftFixture(directory, 5)) {
      raft.stopNode(0);
      raft.stopNode(1);
      Directories.deleteRecursively(raft.getDataDirectory(1));
      raft.commitValues(150);

      raft.startNode(1, false);
      raft.awaitAcknowledgedValues(1);
      raft.stopNode(raft.awaitLeader() == 1 ? 2 : raft.awaitLeader());

      raft.commitValues(1);
      raft.awaitAcknowledgedValues(1);
    }
  }

  @Test
  void countsLossOfQuorumAsElapsedTime() {
    try (var raft = new RaftFixture(directory, 3)) {
      LogTime before = raft.commitValue();
      int leader = raft.awaitLeader();
      List<Integer> stoppedNodes = List.of((leader + 1) % 3, leader);
      stoppedNodes.forEach(raft::stopNode);

      Futures.sleep(Duration.ofSeconds(2));
      stoppedNodes.forEach(index -> raft.startNode(index, false));

      assertThat(raft.commitValue().elapsedNanos())
          .isGreaterThan(before.elapsedNanos() + 2 * Times.SECOND);
    }
  }

  @Test
  void logsNeitherJumpOfLeadersWallClock() {
    try (var raft = new RaftFixture(directory, 3)) {
      for (long shiftNanos : List.of(Times.DAY, -Times.DAY)) {
        raft.shiftWallClock(raft.awaitLeader(), shiftNanos);

        LogTime time = raft.commitValue();

        assertThat(time.wallNanos() - TimeSource.SYSTEM.getWallNanos())
            .isBetween(-Times.HOUR, Times.HOUR);
        assertThat(time.elapsedNanos()).isLessThan(Times.HOUR);
      }
    }
  }

  @Test
  void refusesReadsAndWritesWithoutQuorumUntilForcedRecovery() {
    try (var raft = new RaftFixture(directory, 3)) {
      raft.commitValues(1);
      int leader = raft.awaitLeader();
      RaftGroup<String, ListMachine> survivor = raft.getGroup(leader);
      raft.stopNode((leader + 1) % 3);
      raft.stopNode((leader + 2) % 3);

      assertThatThrownBy(() -> readValues(survivor)).hasMessageContaining("does not lead");
      assertThatThrownBy(() -> Futures.await(survivor.propose("unconfirmed")))
          .isInstanceOf(FencelineException.class);
      survivor.getMember().forceSoleMembership();

      await()
          .ignoreExceptions()
          .untilAsserted(() ->
              assertThat(readValues(survivor))
                  .startsWith("value-0")
                  .endsWith(ListMachine.EPOCH_MARKER));
    }
  }

  @Test
  void restartsSoleMemberFromSnapshotAndLog() {
    try (var raft = new RaftFixture(directory, 1)) {
      raft.commitValues(150);
      raft.awaitSnapshot(0);

      raft.stopNode(0);
      raft.startNode(0, false);

      raft.commitValues(1);
      raft.awaitAcknowledgedValues(0);
    }
  }

  @Test
  void ignoresMemberWhoseDiskIsFromAnotherFounding() throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      raft.commitValues(5);
      IntStream.range(0, 3).forEach(raft::awaitAcknowledgedValues);
      raft.stopAllNodes();
      raft.saveDisks("original");
      for (int index = 0; index < 3; index++) {
        Directories.deleteRecursively(raft.getDataDirectory(index));
        raft.startNode(index, false);
      }
      await()
          .ignoreExceptions()
          .until(() -> Futures.await(raft.getGroup(raft.awaitLeader()).propose("other")) != null);
      await()
          .until(() ->
              raft.getGroup(2).readLocal((machine, _) -> machine.listValues().contains("other")));
      raft.stopAllNodes();
      raft.restoreDisk("original", 0);
      raft.restoreDisk("original", 1);

      IntStream.range(0, 3).forEach(index -> raft.startNode(index, false));
      await().during(OBSERVATION_TIME).until(() -> raft.findLeader().isEmpty());

      raft.stopNode(2);
      Directories.deleteRecursively(raft.getDataDirectory(2));
      raft.startNode(2, false);
      IntStream.range(0, 3).forEach(raft::awaitAcknowledgedValues);
    }
  }

  @Test
  void agreesOnOneTokenEpochAfterEachMemberWasSeededSeparately() throws IOException {
    try (var raft = new RaftFixture(directory, 3)) {
      Path checkpoint = directory.resolve("checkpoint");
      raft.commitValues(1);
      raft.getGroup(raft.awaitLeader()).createCheckpoint(checkpoint);
      List<Address> members = raft.getGroup(0).getMember().listMembers();
      raft.stopAllNodes();

      for (int index = 0; index < 3; index++) {
        Directories.deleteRecursively(raft.getDataDirectory(index));
        GroupSeeder.seedGroup(
            new RaftDirectory(raft.getDataDirectory(index)),
            GroupId.CATALOG,
            checkpoint,
            _ -> {},
            members,
            /* historyId= */ 7);
        raft.startNode(index, false);
      }

      for (int index = 0; index < 3; index++) {
        RaftGroup<String, ListMachine> group = raft.getGroup(index);
        await()
            .atMost(Duration.ofMinutes(1))
            .untilAsserted(() ->
                assertThat(group.<List<String>>readLocal((machine, _) -> machine.listValues()))
                    .containsExactly("value-0", ListMachine.EPOCH_MARKER));
      }
      assertThat(
              IntStream.range(0, 3)
                  .mapToObj(index ->
                      raft.getGroup(index).readLocal((machine, _) -> machine.getEpochTime()))
                  .distinct())
          .hasSize(1);
    }
  }

  @Test
  void addsDroppedMemberOnlyWithoutTheEntriesThatARecoveryLost() {
    try (var raft = new RaftFixture(directory, 3)) {
      raft.commitValues(5);
      raft.awaitAcknowledgedValues(0);
      raft.stopNode(0);
      for (int index = 0; index < 5; index++) {
        Futures.await(raft.getGroup(raft.awaitLeader()).propose("lost-" + index));
      }
      int dropped = raft.awaitLeader();
      raft.takeSnapshot(dropped);
      raft.stopAllNodes();
      raft.startNode(0, false);
      RaftMember survivor = raft.getGroup(0).getMember();
      survivor.forceSoleMembership();
      raft.commitValues(10);
      raft.startNode(dropped, false);
      List<Address> members = List.of(raft.getAddress(0), raft.getAddress(dropped));
      VoteGate gate = raft.getGroup(dropped).getMember().getGate();
      await().atMost(Duration.ofMinutes(1)).until(() -> gate.getPhase() != VoteGate.Phase.CLOSED);

      assertThatThrownBy(() -> Futures.await(survivor.changeMembers(members)))
          .hasMessageContaining("empty disk");

      raft.stopNode(dropped);
      Directories.deleteRecursively(raft.getDataDirectory(dropped));
      raft.startNode(dropped, false);
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> Futures.await(survivor.changeMembers(members)));
      List<String> expectedValues =
          raft.getGroup(0).readLocal((machine, _) -> machine.listValues());
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> raft.getGroup(dropped).readLocal((machine, _) -> machine.listValues()),
              expectedValues::equals);
    }
  }

  @Test
  void syncsParentOfLogAndSnapshotDirectoriesAfterCreatingThem() throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (var raft = new RaftFixture(directory, 3);
        var recording = new Recording()) {
      raft.stopNode(0);
      // The version file stays, because writing it would sync the parent too.
      Path root = raft.getDataDirectory(0).resolve("raft");
      Directories.deleteRecursively(root.resolve("log"));
      Directories.deleteRecursively(root.resolve("catalog.snapshots"));
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();

      raft.startNode(0, false);

      recording.dump(recordingFile);
      assertThat(RecordingFile.readAllEvents(recordingFile))
          .extracting(event -> event.getString("path"))
          .contains(root.toString());
    }
  }

  /** Leaves 110 values on node 2. Node 0 missed the last 100, and node 1's disk is an old copy. */
  private void stopWithOneIntactDisk(RaftFixture raft) throws IOException {

    raft.commitValues(10);
    raft.awaitAcknowledgedValues(1);
    raft.stopNode(1);
    raft.saveDisks("old");
    raft.startNode(1, false);
    raft.awaitAcknowledgedValues(1);
    raft.stopNode(0);
    raft.commitValues(100);
    raft.stopNode(1);
    raft.stopNode(2);
    raft.restoreDisk("old", 1);
  }

  private static List<String> readValues(RaftGroup<String, ListMachine> group) {
    return Futures.await(group.read((machine, _) -> machine.listValues()));
  }
}
