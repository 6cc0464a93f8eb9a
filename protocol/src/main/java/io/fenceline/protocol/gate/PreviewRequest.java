package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.List;

/** What workers ask of the gateway that receives a preview's windows. */
public interface PreviewRequest<R> extends Request<R> {
  String BLOB_RESOURCE = "preview";

  /** Marks a failed request. Its code is not retryable, because the gate would retry for 55 s. */
  String UNREACHABLE_MESSAGE = "The preview's gateway is unreachable";

  @Override
  default Duration getSilenceTimeout() {
    return Duration.ofSeconds(5);
  }

  @Override
  default boolean isBulk() {
    return true;
  }

  /** Nobody reads a preview whose gateway is gone, so that failure is not retried for long. */
  default R callGateway(Transport transport, Address gateway) {
    try {
      return transport.call(gateway, this);
    } catch (FencelineException e) {
      throw e.getErrorCode().isRetryable()
          ? new FencelineException(
              ErrorCode.RUN_FAILED, UNREACHABLE_MESSAGE + ": " + e.getMessage(), e)
          : e;
    }
  }

  /** Hands over the task's next windows. The gateway confirms them at the gate under the lease. */
  record DeliverPreview(RunId runId, Lease lease, WindowRange windows, Payload resultBlob)
      implements PreviewRequest<Ack> {}

  /**
   * Lists windows of an upstream flow as publications. Those of windows that are only previewed
   * have a blob of {@link #BLOB_RESOURCE}, which {@link ReadPreviewPart} reads.
   */
  record ListPreviewInput(RunId runId, ContentHash flowId, WindowRange windows)
      implements PreviewRequest<List<Publication>> {}

  record ReadPreviewPart(RunId runId, BlobRef blob) implements PreviewRequest<PreviewPart> {}

  record PreviewPart(Payload resultBlob) {}
}
