package io.fenceline.client.ingest;

/** The formats of imported files and feed batches. Text formats may be compressed with gzip. */
public enum InputFormat {
  /** Delimited text with a header. */
  CSV,
  JSONL,
  PARQUET,
  /** An Arrow IPC stream or file. */
  ARROW,
  /** A {@link NativeBatch}. */
  NATIVE
}
