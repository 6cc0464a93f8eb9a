package io.fenceline.plugin;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.operator.CallRepeater;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Lets a worker repeat Python calls without depending on this module. */
public final class PythonCallRepeater implements CallRepeater {
  static final Peer NO_PEER = _ -> CompletableFuture.completedFuture(Optional.empty());

  private static final AtomicReference<Peer> PEER = new AtomicReference<>(NO_PEER);

  static Peer getPeer() {
    return requireNonNull(PEER.get());
  }

  @Override
  public ContentHash executeCall(Call call) {
    var plugin = new PythonPlugin(call.plugin());
    var decoded = new PythonCall(plugin.getDeclaration().name(), call.request(), call.valueCount());
    return PythonMemory.SHARED.executeCall(plugin, decoded, 1).getFirst().hashValues();
  }

  @Override
  public void setPeer(Peer peer) {
    PEER.set(peer);
  }

  @Override
  public long getReservedByteCount() {
    return PythonMemory.SHARED.getReservedByteCount();
  }
}
