/** Merges a dataset's segments without changing any view. */
package io.fenceline.ingest.compaction;
