package io.fenceline.core.memory;

/**
 * Every use of memory whose limit follows the size of the heap. The limits of one role add up to
 * more than its heap, and {@link HeapAccount} bounds their sum.
 */
public enum MemoryUse {
  // Reservations, whose holders charge the account before they allocate.

  /** A worker's evaluators, scans and live steps. */
  COMPUTATIONS(60),
  /** The buffers of keys with very many records in one bar. */
  FOLD_BUFFERS(50),
  /** Large segments between their download and their file. */
  SEGMENT_DOWNLOADS(8),
  /** Large internal requests in progress. */
  RPC_REQUESTS(33),
  /** A gateway's request bodies, downloads and scans. */
  HTTP_BUFFERS(40),
  /** The large windows of subscriptions. */
  LARGE_WINDOWS(20),
  /** The plans and definitions of the sweeps that a gateway is submitting. */
  SWEEP_PLANS(15),
  /** The Kafka clients of a gateway's sinks, with their buffers. */
  SINK_CLIENTS(30),
  /** The compressors of the sinks' open batches. */
  SINK_COMPRESSORS(10),

  // Caches. Each one has the limit, which shrinks while reservations need the heap.

  /** The rows of closed evaluators. */
  REUSABLE_ROWS(10),
  SMALL_SEGMENTS(8),
  FEED_SEGMENTS(2),
  SEGMENT_INDEXES(1),
  MANIFESTS(6),
  /** The segments with which a gateway compares a feed's late rows. */
  STORED_RECORDS(4),
  CATALOG_SCHEMAS(6),
  SEALED_SCHEMAS(2),
  STORED_FLOWS(2),
  INPUT_TIMES(1),
  /** The newest windows of streams, which their subscribers share. */
  LIVE_WINDOWS(2),
  /** The footers of Parquet files of results, and separately those of datasets. */
  PARQUET_FOOTERS(3),
  PARQUET_ROW_GROUPS(8),

  // Limits that their owners enforce without charging the account.

  /**
   * The revised cells that one task's own aggregator is folding. It is below the limit of live
   * work, of which the feed always has a part, so that a task reaches it instead of retrying.
   */
  REVISED_CELLS(37.5),
  /** A worker's compiled flows, and separately their fragments and their joint columns. */
  CACHED_PLANS(5),
  /** The distinct string values of one aggregator. */
  AGGREGATOR_STRINGS(25),
  /** The folded bars that one replay's evaluator has yet to read. */
  REPLAY_STEPS(0.8),
  /** The rows of one evaluator's stages, and the series of each thread. Its task reserves both. */
  STAGE_ROWS(15),
  /** The versions of models that one task has loaded. */
  MODEL_VERSIONS(6.25),
  /** The segments that one task lists of one dataset. */
  SEGMENT_LISTING(40),
  /** The ids of the keys of recently read blocks. */
  KEY_IDS(0.8),

  /** The tasks of imports and compactions. */
  IMPORT_TASKS(50),
  /** The polls of all Kafka sources. Their fetches and decoded rows take several times as much. */
  KAFKA_POLLS(3.125),
  /** A store's index. The rest of its heap is for moves, repair and transfers. */
  BLOB_INDEX(65),

  // Likewise, outside the heap.

  /** The recent records of live aggregators, and separately those of replays. */
  RECENT_RECORDS(200),
  /** Segments without a file. The JVM's other direct memory is for connections. */
  SEGMENT_COPIES(50),
  /** The worker's one trimmed scan at a time. */
  TRIMMED_SCAN(50),
  /** The processes of Python calls in progress. */
  PYTHON_CALLS(100),
  /** A store's newest large blobs. */
  RECENT_BLOBS(16.7);

  private final double heapPercent;

  MemoryUse(double heapPercent) {
    this.heapPercent = heapPercent;
  }

  /** Returns its limit in this process, in bytes. */
  public long getLimit() {
    return HeapAccount.PROCESS.getLimit(this);
  }

  long computeLimit(long heapByteCount) {
    return (long) (heapByteCount * heapPercent / 100);
  }
}
