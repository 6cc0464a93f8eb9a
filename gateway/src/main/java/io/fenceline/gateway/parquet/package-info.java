/** Parquet files with stable bytes, which are served by range. */
package io.fenceline.gateway.parquet;
