package io.fenceline.ingest.table;

import java.util.function.IntFunction;

/**
 * Consecutive rows of a file. A chunk stays valid after its reader has advanced or closed, and
 * another thread may decode it.
 *
 * @param decoder decodes a selected column, given its index in the file
 * @param locator names a row's file and its line or row number
 */
public record SourceChunk(
    int rowCount, IntFunction<SourceColumn> decoder, IntFunction<String> locator) {}
