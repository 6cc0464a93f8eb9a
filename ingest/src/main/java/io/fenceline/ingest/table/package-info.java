/** Reads CSV, JSON Lines, Parquet and Arrow as tables, without knowledge of datasets. */
package io.fenceline.ingest.table;
