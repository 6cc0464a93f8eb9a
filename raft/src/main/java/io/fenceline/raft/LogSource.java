package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.DurableLog;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.raft.storage.RaftSnapshots;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves one replica's durable log and snapshot to a peer's {@link LogCopier}. Thread-safe. */
record LogSource(
    DurableLog log,
    Supplier<@Nullable SnapshotReader> snapshots,
    Sender sender,
    int maxEntryCount) {
  /** The sender of its messages, which JRaft takes for the leader of their term. */
  static final String SERVER_ID = "log-copy:0";

  static final int MAX_ENTRY_COUNT = 1_024;
  private static final int MAX_BYTE_COUNT = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Sends a Raft request to a peer. */
  interface Sender {
    CompletableFuture<Message> sendRequest(Address address, Message request, long timeoutMillis);
  }

  /**
   * Asks for the entries after {@code previousIndex}, as messages to {@code receiver} in its {@code
   * term}.
   */
  record FetchLog(GroupId groupId, Address receiver, long term, long previousIndex)
      implements Request<LogPage> {
    @Override
    public Duration getTimeout() {
      return TIMEOUT;
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /**
   * An {@code AppendEntriesRequest} that commits nothing, from a log that ends at {@code
   * lastPosition}.
   */
  record LogPage(RaftMessage entries, LogPosition lastPosition) {}

  /**
   * If the snapshot has replaced the requested entries, installs it on the receiver and returns
   * those after it.
   */
  CompletableFuture<LogPage> fetchPage(FetchLog request) {
    SnapshotReader snapshot = snapshots.get();
    return CompletableFuture.completedFuture(request)
        .thenCompose(_ -> readPage(request, snapshot))
        .whenComplete((_, _) -> Utils.closeQuietly(snapshot));
  }

  private CompletableFuture<LogPage> readPage(FetchLog request, @Nullable SnapshotReader snapshot) {
    LogPosition snapshotPosition =
        snapshot == null ? LogPosition.EMPTY : RaftSnapshots.readPosition(snapshot);
    LogPosition logPosition = log.getLastPosition();
    LogPosition lastPosition = Collections.max(List.of(logPosition, snapshotPosition));
    boolean isConsistent = continuesSnapshot(logPosition, snapshotPosition);
    long previousIndex = Math.min(request.previousIndex(), lastPosition.index());
    LogEntry entry = log.getEntry(previousIndex);
    AppendEntriesRequest entries =
        readEntries(
            request,
            entry == null
                ? snapshotPosition
                : new LogPosition(entry.getId().getTerm(), previousIndex));
    if (!isConsistent || !log.getLastPosition().equals(logPosition)) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The log of %s changed while it was read".formatted(request.groupId()));
    }
    var page = new LogPage(RaftMessage.encode(entries, 0), lastPosition);
    return snapshot != null && entry == null && previousIndex < snapshotPosition.index()
        ? sendSnapshot(request, snapshot).thenApply(_ -> page)
        : CompletableFuture.completedFuture(page);
  }

  /**
   * Returns false between a snapshot's installation and the removal of the log that it replaces.
   */
  private boolean continuesSnapshot(LogPosition logPosition, LogPosition snapshotPosition) {
    LogEntry entry = log.getEntry(snapshotPosition.index());
    return entry == null
        ? logPosition.index() == 0 || logPosition.index() > snapshotPosition.index()
        : entry.getId().getTerm() == snapshotPosition.term();
  }

  private CompletableFuture<Message> sendSnapshot(FetchLog request, SnapshotReader snapshot) {
    InstallSnapshotRequest message =
        InstallSnapshotRequest.newBuilder()
            .setGroupId(request.groupId().toString())
            .setServerId(SERVER_ID)
            .setPeerId(request.receiver().toString())
            .setTerm(request.term())
            .setMeta(snapshot.load())
            .setUri(snapshot.generateURIForCopy())
            .build();
    return sender.sendRequest(request.receiver(), message, TIMEOUT.toMillis());
  }

  private AppendEntriesRequest readEntries(FetchLog request, LogPosition previous) {
    AppendEntriesRequest.Builder message =
        AppendEntriesRequest.newBuilder()
            .setGroupId(request.groupId().toString())
            .setServerId(SERVER_ID)
            .setPeerId(request.receiver().toString())
            .setTerm(request.term())
            .setPrevLogTerm(previous.term())
            .setPrevLogIndex(previous.index())
            .setCommittedIndex(0);
    ByteString data = ByteString.EMPTY;
    while (message.getEntriesCount() < maxEntryCount && data.size() < MAX_BYTE_COUNT) {
      LogEntry entry = log.getEntry(previous.index() + message.getEntriesCount() + 1);
      if (entry == null) {
        break;
      }
      ByteString content =
          entry.getData() == null ? ByteString.EMPTY : ByteString.copyFrom(entry.sliceData());
      data = data.concat(content);
      message.addEntries(
          EntryMeta.newBuilder()
              .setTerm(entry.getId().getTerm())
              .setType(entry.getType())
              .addAllPeers(formatPeers(entry.getPeers()))
              .addAllOldPeers(formatPeers(entry.getOldPeers()))
              .setDataLen(content.size()));
    }
    return message.setData(data).build();
  }

  private static List<String> formatPeers(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::toString).toList();
  }
}
