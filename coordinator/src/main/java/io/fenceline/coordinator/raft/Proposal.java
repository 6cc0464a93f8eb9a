package io.fenceline.coordinator.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.util.concurrent.CompletableFuture;

/** The completion of one proposed entry. */
record Proposal(GroupId groupId, CompletableFuture<Object> reply) implements Closure {
  /** Reports that JRaft gave up on the entry. A later leader can still commit it. */
  @Override
  public void run(Status status) {
    reply.completeExceptionally(
        new FencelineException(
            status.getRaftError() == RaftError.EBUSY ? ErrorCode.OVERLOADED : ErrorCode.TIMEOUT,
            "Group %s did not confirm the command: %s".formatted(groupId, status.getErrorMsg())));
  }
}
