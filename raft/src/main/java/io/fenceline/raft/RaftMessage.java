package io.fenceline.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.transport.Request;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A JRaft request or response on the cluster's transport.
 *
 * @param elapsedNanos the sender's elapsed clock of the group
 */
record RaftMessage(String type, byte[] body, long elapsedNanos) {
  private static final Map<String, Message> PROTOTYPES =
      Stream.<Message>of(
              RpcRequests.AppendEntriesRequest.getDefaultInstance(),
              RpcRequests.AppendEntriesResponse.getDefaultInstance(),
              RpcRequests.RequestVoteRequest.getDefaultInstance(),
              RpcRequests.RequestVoteResponse.getDefaultInstance(),
              RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
              RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
              RpcRequests.GetFileRequest.getDefaultInstance(),
              RpcRequests.GetFileResponse.getDefaultInstance(),
              RpcRequests.TimeoutNowRequest.getDefaultInstance(),
              RpcRequests.TimeoutNowResponse.getDefaultInstance(),
              RpcRequests.ErrorResponse.getDefaultInstance())
          .collect(
              Collectors.toMap(message -> message.getClass().getSimpleName(), message -> message));

  /** Carries a JRaft request to one group's replica. */
  record RaftCall(GroupId groupId, RaftMessage message, long timeoutMillis)
      implements Request<RaftMessage> {
    @Override
    public Duration getTimeout() {
      return Duration.ofMillis(timeoutMillis);
    }

    @Override
    public boolean isBulk() {
      return message.type().equals(RpcRequests.GetFileRequest.class.getSimpleName());
    }
  }

  static RaftMessage encode(Message message, long elapsedNanos) {
    return new RaftMessage(message.getClass().getSimpleName(), message.toByteArray(), elapsedNanos);
  }

  Message decode() {
    Message prototype = PROTOTYPES.get(type);
    if (prototype == null) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, "Unsupported Raft message " + type);
    }
    try {
      return prototype.getParserForType().parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      throw new FencelineException(ErrorCode.CORRUPT_DATA, "Malformed Raft message " + type, e);
    }
  }
}
