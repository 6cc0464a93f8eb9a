package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.ByteString;
import io.fenceline.raft.SimulatedDisk.Entry;
import io.fenceline.transport.Address;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * A model of JRaft's replicators and ballots in one term. Like them, it sends entries before they
 * are on its own disk, and counts an acknowledgement even after its sender has forgotten the entry.
 */
final class SimulatedLeader {
  private static final int MAX_BATCH_ENTRY_COUNT = 3;

  private final SimulatedMember process;
  private final SimulatedNode node;
  private final RaftInvariants invariants;
  private final long term;
  private final long firstIndex;
  private final Map<Address, Long> previousIndexes = new HashMap<>();
  private final Map<Address, Long> acknowledgedIndexes = new HashMap<>();

  SimulatedLeader(SimulatedMember process, RaftInvariants invariants) {
    this.process = process;
    this.invariants = invariants;
    node = process.node;
    term = node.disk.term;
    firstIndex = node.log.getLastPosition().index() + 1;
  }

  /** Returns whether it has committed an entry of its own term, after which it serves reads. */
  boolean isReady() {
    return node.committedIndex >= firstIndex;
  }

  void proposeEntry() {
    long index = node.log.getLastPosition().index() + 1;
    node.log.appendEntry(index, invariants.createEntry(term));
    node.log.runWhenDurable(() -> recordAcknowledgement(process.address, index));
    process.peers.forEach(this::replicateLog);
  }

  void replicateLog(Address peer) {
    long previousIndex = previousIndexes.getOrDefault(peer, firstIndex - 1);
    if (previousIndex < node.disk.snapshot.index() && (node.log.getEntry(previousIndex) == null)) {
      sendSnapshot(peer);
    } else {
      sendEntries(peer, previousIndex);
    }
  }

  private void sendEntries(Address peer, long previousIndex) {
    AppendEntriesRequest.Builder request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("")
            .setServerId(process.address.toString())
            .setPeerId(peer.toString())
            .setTerm(term)
            .setPrevLogTerm(node.log.getTerm(previousIndex))
            .setPrevLogIndex(previousIndex)
            .setCommittedIndex(node.committedIndex);
    long lastIndex =
        Math.min(previousIndex + MAX_BATCH_ENTRY_COUNT, node.log.getLastPosition().index());
    ByteBuffer values = ByteBuffer.allocate(MAX_BATCH_ENTRY_COUNT * Long.BYTES);
    for (long index = previousIndex + 1; index <= lastIndex; index++) {
      Entry entry = node.log.getEntry(index);
      request.addEntries(
          EntryMeta.newBuilder().setTerm(entry.term()).setType(EntryType.ENTRY_TYPE_DATA));
      values.putLong(entry.value());
    }
    process
        .sendRequest(peer, request.setData(ByteString.copyFrom(values.flip())).build())
        .thenAccept(message -> {
          var response = (AppendEntriesResponse) message;
          if (isCurrent(response.getTerm())) {
            if (response.getSuccess() && lastIndex > previousIndex) {
              recordAcknowledgement(peer, lastIndex);
            }
            continueReplication(
                peer,
                previousIndex,
                response.getSuccess()
                    ? lastIndex
                    : Math.min(previousIndex - 1, response.getLastLogIndex()));
          }
        });
  }

  private void sendSnapshot(Address peer) {
    long previousIndex = previousIndexes.getOrDefault(peer, firstIndex - 1);
    InstallSnapshotRequest request =
        InstallSnapshotRequest.newBuilder()
            .setGroupId("")
            .setServerId(process.address.toString())
            .setPeerId(peer.toString())
            .setTerm(term)
            .setMeta(node.disk.describeSnapshot())
            .setUri("")
            .build();
    process
        .sendRequest(peer, request)
        .thenAccept(response -> {
          if (isCurrent(((InstallSnapshotResponse) response).getTerm())) {
            continueReplication(peer, previousIndex, request.getMeta().getLastIncludedIndex());
          }
        });
  }

  private void continueReplication(Address peer, long oldIndex, long newIndex) {
    if (previousIndexes.getOrDefault(peer, firstIndex - 1) == oldIndex) {
      previousIndexes.put(peer, newIndex);
      if (newIndex < node.log.getLastPosition().index()) {
        replicateLog(peer);
      }
    }
  }

  private boolean isCurrent(long responseTerm) {
    if (responseTerm > node.disk.term) {
      node.becomeFollower(responseTerm);
    }
    return equals(node.leader);
  }

  private void recordAcknowledgement(Address member, long index) {
    acknowledgedIndexes.merge(member, index, Math::max);
    acknowledgedIndexes.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(process.getQuorumSize() - 1)
        .findFirst()
        .filter(quorumIndex -> quorumIndex >= firstIndex && equals(node.leader))
        .ifPresent(node::commitEntries);
  }
}
