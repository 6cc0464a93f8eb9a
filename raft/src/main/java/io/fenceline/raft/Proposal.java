package io.fenceline.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.TaskClosure;
import com.alipay.sofa.jraft.error.RaftError;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The completion of one proposed entry.
 *
 * @param replies one for each command of the entry, in order
 * @param replication completes when the entry is committed (true) or abandoned (false)
 */
record Proposal(
    GroupId groupId,
    List<CompletableFuture<Object>> replies,
    CompletableFuture<Boolean> replication)
    implements TaskClosure {
  @Override
  public void onCommitted() {
    replication.complete(true);
  }

  /** Reports that JRaft gave up on the entry. A later leader can still commit it. */
  @Override
  public void run(Status status) {
    var failure =
        new FencelineException(
            status.getRaftError() == RaftError.EBUSY ? ErrorCode.OVERLOADED : ErrorCode.TIMEOUT,
            "Group %s did not confirm the command: %s".formatted(groupId, status.getErrorMsg()));
    replies.forEach(reply -> reply.completeExceptionally(failure));
    replication.complete(false);
  }
}
