package io.fenceline.flow.operator;

import io.fenceline.core.ContentHash;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The service through which workers repeat each other's calls of Python functions. Thread-safe. */
public interface CallRepeater {
  /** A call with its plug-in's content. Only the module {@code plugin} decodes {@code request}. */
  record Call(byte[] plugin, byte[] request, int valueCount) {}

  /** Sends a call to another worker. */
  interface Peer {
    /**
     * Completes with that worker's {@link #executeCall}, or with nothing if none answers. Without a
     * worker to ask, the result is complete already.
     */
    CompletableFuture<Optional<ContentHash>> repeatCall(Call call);
  }

  /** Returns the hash of the call's values. */
  ContentHash executeCall(Call call);

  /** Applies to all kernels of this process. */
  void setPeer(Peer peer);

  /** Returns the memory that this process has reserved for its calls in progress. */
  long getReservedByteCount();
}
