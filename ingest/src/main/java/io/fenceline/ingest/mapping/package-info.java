/** Maps a table's columns to keys, times and typed values. */
package io.fenceline.ingest.mapping;
