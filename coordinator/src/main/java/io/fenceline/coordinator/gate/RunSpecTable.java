package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.RecordStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The submissions of a shard's runs. Most definitions repeat another's source, includes and
 * plug-ins with other parameters, so they are cut into chunks at boundaries that depend on the
 * content, and each chunk is stored once. Confined to its state machine.
 */
final class RunSpecTable {
  /** A definition has about 8 to 16 chunks, unless they would be smaller than this. */
  private static final int MIN_CHUNK_BYTE_COUNT = 128;

  private static final int CHUNK_COUNT = 8;

  /** {@code spec} has an empty definition, which is the concatenation of the chunks. */
  record SharedSpec(RunSpec spec, List<Long> chunkIds) {}

  private record Chunk(byte[] bytes) {}

  private final RecordStore records;

  RunSpecTable(RecordStore records) {
    this.records = records;
  }

  void putSpec(RunSpec spec, LogPolicy policy) {
    if (!policy.sharesDefinitions()) {
      records.put(GateKeys.RUN_SPECS.add(spec.runId().text()), spec);
      return;
    }
    List<Long> chunkIds =
        splitDefinition(spec.flow().definition()).stream().map(this::putChunk).toList();
    records.put(
        GateKeys.SHARED_RUN_SPECS.add(spec.runId().text()),
        new SharedSpec(spec.withFlow(spec.flow().withDefinition(new byte[0])), chunkIds));
  }

  RunSpec getSpec(RunId runId) {
    return records
        .find(GateKeys.SHARED_RUN_SPECS.add(runId.text()), SharedSpec.class)
        .map(this::joinChunks)
        .or(() -> records.find(GateKeys.RUN_SPECS.add(runId.text()), RunSpec.class))
        .orElseThrow();
  }

  /** An id is the start of the chunk's hash, or the next free number if other bytes have that. */
  private long putChunk(byte[] bytes) {
    for (long id = ContentHash.of(bytes).toLong(); ; id++) {
      Optional<Chunk> stored = findChunk(id);
      if (stored.isEmpty()) {
        records.put(GateKeys.DEFINITION_CHUNKS.add(id), new Chunk(bytes));
      }
      if (stored.isEmpty() || Arrays.equals(stored.get().bytes, bytes)) {
        return id;
      }
    }
  }

  private Optional<Chunk> findChunk(long id) {
    return records.find(GateKeys.DEFINITION_CHUNKS.add(id), Chunk.class);
  }

  private RunSpec joinChunks(SharedSpec shared) {
    var definition = new ByteArrayOutputStream();
    shared.chunkIds.forEach(id -> definition.writeBytes(findChunk(id).orElseThrow().bytes));
    return shared.spec.withFlow(shared.spec.flow().withDefinition(definition.toByteArray()));
  }

  /** Cuts where a rolling hash of the last 64 bytes starts with enough zeros. */
  private static List<byte[]> splitDefinition(byte[] definition) {
    int meanByteCount =
        Math.max(MIN_CHUNK_BYTE_COUNT, Integer.highestOneBit(definition.length / CHUNK_COUNT));
    int zeroCount = Integer.numberOfTrailingZeros(meanByteCount) - 1;
    List<byte[]> chunks = new ArrayList<>();
    long hash = 0;
    int start = 0;
    for (int end = 1; end <= definition.length; end++) {
      hash = (hash << 1) + HashCommon.murmurHash3(definition[end - 1] + 256L);
      if (end == definition.length
          || (end - start >= meanByteCount / 2 && Long.numberOfLeadingZeros(hash) >= zeroCount)) {
        chunks.add(Arrays.copyOfRange(definition, start, end));
        start = end;
      }
    }
    return chunks;
  }
}
