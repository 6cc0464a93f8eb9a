package io.fenceline.benchmarks.ingest;

import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.Segment;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.KnownTimeRule;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Times imports into a fresh cluster, and compares the stored rows with the file's. */
@Command(name = "ImportBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class ImportBenchmark implements Runnable {
  @Parameters(
      description = "A file with the default column names, record ids and no string values.")
  private Path file;

  @Option(names = "--repeats", description = "Imports into one cluster; the first is cold.")
  private int repeatCount = 3;

  @Option(names = "--unchecked", description = "Skip the comparison, for profiling.")
  private boolean isUnchecked;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ImportBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    try (TestCluster cluster = TestCluster.builder().forBenchmark().workers(0).start()) {
      for (int index = 0; index < repeatCount; index++) {
        Map<String, Double> startCpuSeconds = readCpuSeconds(cluster);
        long startNanos = System.nanoTime();
        var request = ImportApi.ImportRequest.of("ticks" + index);
        long rowCount = cluster.getClient().importFiles(request, List.of(file)).rowCount();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        Map<String, Long> cpuSeconds = new TreeMap<>();
        readCpuSeconds(cluster)
            .forEach((role, total) ->
                cpuSeconds.put(role, Math.round(total - startCpuSeconds.getOrDefault(role, 0.0))));
        System.out.printf(
            "%d rows in %.2f s: %.2f million rows/s; CPU seconds %s%n",
            rowCount, seconds, rowCount / seconds / 1e6, cpuSeconds);
      }
      if (!isUnchecked && hashStoredRows(cluster, "ticks0") != hashFileRows()) {
        throw new IllegalStateException("The stored rows differ from those of " + file);
      }
    }
  }

  private static Map<String, Double> readCpuSeconds(TestCluster cluster) {
    Map<String, Double> secondsByRole =
        new HashMap<>(Map.of("client", readCpuSeconds(ProcessHandle.current())));
    for (NodeProcess node : cluster.listNodes()) {
      secondsByRole.merge(
          node.getSpec().role().toString(),
          readCpuSeconds(node.findProcess().orElseThrow()),
          Double::sum);
    }
    return secondsByRole;
  }

  private static double readCpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }

  private static long hashStoredRows(TestCluster cluster, String dataset) {
    var blobs = new BlobClient(cluster.getContext());
    ContentHash datasetId = cluster.getClient().getDataset(dataset).datasetId();
    return new CatalogClient(cluster.getContext())
        .getManifest(datasetId).segments().parallelStream()
            .map(segment -> Segment.open(blobs.read(segment.blob()), segment.statistics()))
            .mapToLong(segment -> hashRows(segment.readBatch()))
            .sum();
  }

  /** Converts each chunk before reading the next, without the importer's threads, sort or spill. */
  private long hashFileRows() {
    ReadOptions options = ReadOptions.createDefault();
    try (TableReader table = TableReader.open(SourceFile.of(file.toString(), file), options)) {
      ColumnMapping mapping = ColumnMapping.resolve(table, options);
      var resolver = new SchemaResolver(Schema.of(), options);
      Map<String, Integer> indexes = resolver.addFile(table.getFile(), mapping);
      var rule = new KnownTimeRule.Recorded();
      long hash = 0;
      long rowCount = 0;
      for (SourceChunk chunk = table.readChunk(mapping.listSelectedIndexes());
          chunk != null;
          chunk = table.readChunk(mapping.listSelectedIndexes())) {
        if (rowCount == 0) {
          resolver.inferTypes(indexes, mapping, chunk);
        }
        var converter =
            new RecordConverter(
                mapping, indexes, resolver.buildSchema(null), rule, options, () -> false);
        hash += hashRows(converter.convertChunk(chunk, rowCount));
        rowCount += chunk.rowCount();
      }
      return hash;
    }
  }

  private static long hashRows(RecordBatch batch) {
    long[] hashes = new long[batch.rowCount()];
    Arrays.setAll(
        hashes, row -> 2L * batch.getKey(row).hashCode() + (batch.deleted()[row] ? 1 : 0));
    Stream.concat(
            Stream.of(batch.ordinals(), batch.eventTimes(), batch.recordIds(), batch.knownTimes()),
            batch.columns().stream().map(ValueColumn::values))
        .forEachOrdered(
            values -> Arrays.setAll(hashes, row -> HashCommon.mix(hashes[row] ^ values[row])));
    return Arrays.stream(hashes).sum();
  }
}
