package io.fenceline.gateway.table;

import io.fenceline.core.record.ValueColumn;
import java.util.List;

/** Consecutive rows of a download, by column. */
public record TableBatch(int rowCount, List<ValueColumn> columns) {}
