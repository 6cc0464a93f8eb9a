package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object a line. The columns are all the names that occur in the file, a missing one
 * is null, and a nested value is its JSON text. If an option names a field of an object, as in
 * {@code trade.price}, each of that object's fields is a column.
 */
final class JsonLinesReader implements FormatReader {
  /** As many parsers keep up with one splitter. */
  private static final int SCANNING_THREAD_COUNT = 4;

  private final SourceFile file;
  private final Set<String> expandedPaths;
  private final Map<String, Integer> indexesByName = new LinkedHashMap<>();
  private final Set<String> objectColumnNames = new HashSet<>();
  private final JsonLinesSplitter splitter;

  /** The first reader of a file scans and validates all of it. */
  JsonLinesReader(SourceFile file, ReadOptions options) throws IOException {
    this.file = file;
    Charset charset = options.getCharset();
    expandedPaths = listExpandedPaths(options);
    var key = new FieldScans.Key(charset, expandedPaths);
    FieldScans.Fields fields = file.scans().fieldsByKey.get(key);
    if (fields == null) {
      try (var scanner = new JsonLinesSplitter(file.openText(charset))) {
        scanColumnNames(scanner);
      }
      file.scans()
          .fieldsByKey
          .put(key, new FieldScans.Fields(getColumnNames(), Set.copyOf(objectColumnNames)));
    } else {
      fields.names().forEach(this::addColumnName);
      objectColumnNames.addAll(fields.objectNames());
    }
    splitter = new JsonLinesSplitter(file.openText(charset));
  }

  @Override
  public List<String> getColumnNames() {
    return List.copyOf(indexesByName.keySet());
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    JsonLinesSplitter.Block block = splitter.readBlock(maxRowCount);
    return block == null || block.rowCount() == 0
        ? null
        : new JsonLinesBlock(file, block, expandedPaths).toChunk(indexesByName, columnIndexes);
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .map(getColumnNames()::get)
        .filter(objectColumnNames::contains)
        .map(name ->
            "Column '%1$s' holds objects, which were read as JSON text; --columns %1$s.FIELD reads a field"
                .formatted(name))
        .toList();
  }

  @Override
  public void addAbsentColumns(UnaryOperator<List<String>> listAbsentNames) {
    for (String name : listAbsentNames.apply(getColumnNames())) {
      if (ColumnNames.findMatches(getColumnNames(), name).isEmpty()) {
        addColumnName(name);
      }
    }
  }

  @Override
  public void close() throws IOException {
    splitter.close();
  }

  /** Returns the normalized paths of the objects of which {@code options} name a field. */
  static Set<String> listExpandedPaths(ReadOptions options) {
    Set<String> paths = new HashSet<>();
    ColumnNames.listStatedNames(options)
        .forEach(name -> {
          for (int end = name.indexOf('.'); end >= 0; end = name.indexOf('.', end + 1)) {
            paths.add(ColumnNames.normalizeName(name.substring(0, end)));
          }
        });
    return paths;
  }

  /** Scans a few blocks at a time, and takes their names and errors in the order of the file. */
  private void scanColumnNames(JsonLinesSplitter scanner) throws IOException {
    var scans = new ArrayDeque<CompletableFuture<JsonLinesBlock.Names>>();
    JsonLinesSplitter.Block block = scanner.readBlock(Integer.MAX_VALUE);
    while (block != null) {
      JsonLinesSplitter.Block next =
          block.isTruncated() ? null : scanner.readBlock(Integer.MAX_VALUE);
      // A feed's small batch needs no other thread.
      Executor executor =
          next == null ? Runnable::run : Thread.ofPlatform().daemon().name("json-scan")::start;
      scans.add(
          CompletableFuture.supplyAsync(
              new JsonLinesBlock(file, block, expandedPaths)::scanNames, executor));
      while (scans.size() > (next == null ? 0 : SCANNING_THREAD_COUNT)) {
        JsonLinesBlock.Names names = Futures.await(scans.remove());
        Stream.of(names.all().toArray()).forEach(this::addColumnName);
        objectColumnNames.addAll(names.objects());
      }
      block = next;
    }
  }

  /** Adds a column that no row of the file needs to have. */
  void addColumn(String name, boolean holdsObjects) {
    addColumnName(name);
    if (holdsObjects) {
      objectColumnNames.add(name);
    }
  }

  private void addColumnName(String name) {
    indexesByName.putIfAbsent(name, indexesByName.size());
    TableReader.checkColumnCount(file, indexesByName.size());
  }
}
