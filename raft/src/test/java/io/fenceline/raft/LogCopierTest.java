package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.DurableLog;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The races of a copy that are too rare for {@link RaftSimulationTest} to reach. */
class LogCopierTest {
  private static final Address SOURCE = new Address("host", 1);
  private static final LogPosition OWN_POSITION = new LogPosition(3, 10);
  private static final LogPosition SOURCE_POSITION = new LogPosition(4, 10);

  private final RecordingReplica replica = new RecordingReplica();
  private final CompletableFuture<LogSource.LogPage> page = new CompletableFuture<>();
  private final LogCopier copier = new LogCopier(replica, (_, _) -> page, Runnable::run);

  @Test
  void appendsInTermAfterBothItsOwnAndTheSources() {
    startCopy();

    deliverPage(SOURCE_POSITION, 8);

    assertThat(replica.term).isEqualTo(7);
    assertThat(replica.requests).hasSize(1);
  }

  @Test
  void endsAtMessageFromLeader() {
    startCopy();
    receiveHeartbeat(0);

    deliverPage(SOURCE_POSITION, 8);

    assertThat(replica.requests).isEmpty();
  }

  @Test
  void endsWhenReplicaHasLaterTerm() {
    startCopy();
    replica.adoptTerm(8);

    deliverPage(SOURCE_POSITION, 8);

    assertThat(replica.requests).isEmpty();
  }

  /** The source has lost its disk since its report, or has followed a leader of the copy's term. */
  @ParameterizedTest
  @ValueSource(longs = {2, 7})
  void refusesSourceWhoseLastTermHasChanged(long lastTerm) {
    startCopy();

    deliverPage(new LogPosition(lastTerm, 20), 8);

    assertThat(replica.requests).isEmpty();
  }

  @Test
  void refusesEntriesBelowIndexThatLeaderHasCommitted() {
    receiveHeartbeat(9);
    startCopy();

    deliverPage(SOURCE_POSITION, 8);

    assertThat(replica.requests).isEmpty();
  }

  @Test
  void sourceRefusesLogThatChangesWhileItIsRead() {
    var log =
        new DurableLog() {
          private LogPosition position = SOURCE_POSITION;

          @Override
          public LogPosition getLastPosition() {
            return position;
          }

          @Override
          public LogEntry getEntry(long index) {
            position = OWN_POSITION;
            return null;
          }
        };
    var source = new LogSource(log, () -> null, (_, _, _) -> new CompletableFuture<>(), 1);

    var reply = source.fetchPage(new LogSource.FetchLog(GroupId.CATALOG, SOURCE, 7, 0));

    assertThatThrownBy(reply::join).hasMessageContaining("changed while it was read");
  }

  private void startCopy() {
    copier.startCopy(createState(4, SOURCE_POSITION));
    assertThat(copier.isRunning()).isTrue();
  }

  private void receiveHeartbeat(long committedIndex) {
    copier.observeAppend(
        createAppend("leader:1", 10).setCommittedIndex(committedIndex).build(),
        LogCopierTest::createSuccess);
  }

  private void deliverPage(LogPosition lastPosition, long previousIndex) {
    Message entries = createAppend(LogSource.SERVER_ID, previousIndex).setCommittedIndex(0).build();
    page.complete(new LogSource.LogPage(RaftMessage.encode(entries, 0), lastPosition));
    assertThat(copier.isRunning()).isFalse();
  }

  private AppendEntriesRequest.Builder createAppend(String serverId, long previousIndex) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("")
        .setServerId(serverId)
        .setPeerId("")
        .setTerm(replica.term)
        .setPrevLogTerm(3)
        .setPrevLogIndex(previousIndex);
  }

  private static Message createSuccess() {
    return AppendEntriesResponse.newBuilder().setTerm(0).setSuccess(true).build();
  }

  private static ReplicaState createState(long term, LogPosition position) {
    return new ReplicaState(
        SOURCE, VoteGate.Phase.CATCHING_UP, term, position, List.of(), false, false, 0);
  }

  private static final class RecordingReplica implements LocalReplica {
    final List<Message> requests = new ArrayList<>();
    long term = 6;

    @Override
    public GroupId getGroupId() {
      return GroupId.CATALOG;
    }

    @Override
    public ReplicaState getState() {
      return createState(term, OWN_POSITION);
    }

    @Override
    public VoteGate getGate() {
      return new VoteGate(false);
    }

    @Override
    public long getTerm() {
      return term;
    }

    @Override
    public long getCommittedIndex() {
      return 0;
    }

    @Override
    public boolean isCandidate() {
      return false;
    }

    @Override
    public void adoptTerm(long newTerm) {
      term = Math.max(term, newTerm);
    }

    @Override
    public void startElection() {}

    @Override
    public void advanceElapsedTime(long elapsedNanos) {}

    @Override
    public CompletableFuture<Message> dispatchRequest(Message request) {
      requests.add(request);
      return CompletableFuture.completedFuture(createSuccess());
    }
  }
}
