package io.fenceline.plugin;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.flow.kernel.FailureKernels;
import io.fenceline.flow.kernel.panel.TableKernel;
import io.fenceline.flow.operator.Options;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Computes one output of a Python function. It repeats each call on another worker, or else in
 * another sandbox, and compares the results.
 */
final class PythonKernel implements TableKernel {
  private static final long MAX_CELL_COUNT = 1 << 23;

  private static final int MAX_CACHED_VALUE_COUNT = 1 << 20;
  private static final int MIN_ENTRY_WEIGHT = 256;

  private record CallId(ContentHash pluginId, ContentHash requestHash) {}

  private record SharedResult(PythonCall.Result result, BitSet unreadOutputs) {}

  /**
   * The newest results, so that the outputs of a function share one call. Each output is read once,
   * so a verification never gets the values that it checks. Guarded by itself.
   */
  private static final SequencedMap<CallId, SharedResult> RESULTS = new LinkedHashMap<>();

  private static long cachedWeight;

  private final PythonPlugin plugin;
  private final int outputIndex;
  private final double[] options;

  PythonKernel(PythonPlugin plugin, int outputIndex, Options options) {
    this.plugin = plugin;
    this.outputIndex = outputIndex;
    this.options =
        plugin.getDeclaration().options().stream().mapToDouble(options::getDouble).toArray();
  }

  @Override
  public double[] computeValues(Table table) {
    PythonPlugin.Declaration declaration = plugin.getDeclaration();
    double[] values = new double[table.keys().size()];
    long cellCount =
        values.length
            * ((long) table.barEnds().size() * declaration.arguments().size()
                + declaration.outputs().size());
    PythonCall.Result result =
        cellCount > MAX_CELL_COUNT
            ? new PythonCall.Result(
                DoubleBuffer.allocate(0),
                "needs %s cells for %s keys, and the limit is %s. Lower n, or make the first argument null for more keys"
                    .formatted(cellCount, values.length, MAX_CELL_COUNT),
                0)
            : findOrExecute(new PythonCall(declaration, options, table));
    if (result.failure() == null) {
      result.values().get(outputIndex * values.length, values);
    } else {
      Arrays.fill(
          values,
          FailureKernels.encodeFailure(
              "Operator %s %s".formatted(declaration.name(), result.failure())));
    }
    return values;
  }

  private PythonCall.Result findOrExecute(PythonCall call) {
    var id = new CallId(plugin.getId(), call.hashRequest());
    synchronized (RESULTS) {
      SharedResult shared = RESULTS.get(id);
      if (shared != null && shared.unreadOutputs().get(outputIndex)) {
        shared.unreadOutputs().clear(outputIndex);
        return shared.result();
      }
    }
    PythonCall.Result result = executeTwice(call);
    addResult(id, result);
    return result;
  }

  private PythonCall.Result executeTwice(PythonCall call) {
    CompletableFuture<Optional<ContentHash>> reply =
        PythonCallRepeater.getPeer().repeatCall(call.toRepeatedCall(plugin));
    boolean hasNoPeer = reply.isDone() && Futures.await(reply).isEmpty();
    List<PythonCall.Result> results =
        PythonMemory.SHARED.executeCall(plugin, call, hasNoPeer ? 2 : 1);
    PythonCall.Result result = results.getFirst();
    Optional<ContentHash> peerHash;
    try (var _ = Trace.enterPhase(Phase.PLUGIN)) {
      peerHash = Futures.await(reply);
    }
    if (peerHash.isEmpty() && !hasNoPeer) {
      // One of these two sandboxes can be that of the first result.
      results = PythonMemory.SHARED.executeCall(plugin, call, 2);
    }
    Stream<ContentHash> otherHashes =
        peerHash.isPresent()
            ? peerHash.stream()
            : results.stream().map(PythonCall.Result::hashValues);
    if (!otherHashes.allMatch(result.hashValues()::equals)) {
      throw new FencelineException(
          ErrorCode.OPERATOR_FAILED,
          call.describeFailure(
              "is not deterministic: two %s returned different values for one table. It must not depend on addresses, threads, the processor or the system's clock or random device"
                  .formatted(peerHash.isPresent() ? "workers" : "processes")));
    }
    return result;
  }

  private void addResult(CallId id, PythonCall.Result result) {
    var unreadOutputs = new BitSet();
    unreadOutputs.set(0, plugin.getDeclaration().outputs().size());
    unreadOutputs.clear(outputIndex);
    if (unreadOutputs.isEmpty()) {
      return;
    }
    synchronized (RESULTS) {
      SharedResult replaced = RESULTS.putLast(id, new SharedResult(result, unreadOutputs));
      cachedWeight += getWeight(result) - (replaced == null ? 0 : getWeight(replaced.result()));
      while (cachedWeight > MAX_CACHED_VALUE_COUNT && RESULTS.size() > 1) {
        cachedWeight -= getWeight(RESULTS.pollFirstEntry().getValue().result());
      }
    }
  }

  private static int getWeight(PythonCall.Result result) {
    return MIN_ENTRY_WEIGHT + result.values().capacity();
  }
}
