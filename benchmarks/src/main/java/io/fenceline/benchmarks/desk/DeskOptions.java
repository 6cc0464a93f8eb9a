package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.TimeSource;
import java.io.IOException;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that the desk's benchmarks share. */
final class DeskOptions {
  @Mixin final DeskCluster cluster = new DeskCluster();
  @Mixin final DeskData data = new DeskData();

  @Option(names = "--classes", split = ",", description = "The classes of the load.")
  Set<LoadClass> classes = EnumSet.allOf(LoadClass.class);

  @Option(
      names = "--seed",
      description = "The seed of flows and arrivals. Change it for each trial on one cluster.")
  long seed = 1;

  /** Differs between trials, so that they can share a cluster but no user or published window. */
  final long serialNumber = TimeSource.SYSTEM.getWallNanos() / 1_000;

  /** Connects to the cluster, and imports what it lacks of the data that the classes read. */
  ClientConfig prepareCluster() throws IOException {
    ClientConfig config = cluster.connect();
    data.importTables(config, listTables(classes));
    return config;
  }

  List<LoadClass> listBatchClasses() {
    return classes.stream().filter(loadClass -> loadClass != LoadClass.LIVE).sorted().toList();
  }

  /** Seals the tables that {@code loadClasses} read, or all if there are none. */
  static ContentHash sealTables(FencelineClient client, Collection<LoadClass> loadClasses) {
    List<String> names = listTables(loadClasses).stream().map(Table::getDatasetName).toList();
    return client.sealSnapshot(names, null).snapshotId();
  }

  private static List<Table> listTables(Collection<LoadClass> loadClasses) {
    return loadClasses.stream()
        .flatMap(loadClass -> loadClass.listTables().stream())
        .distinct()
        .sorted()
        .toList();
  }
}
