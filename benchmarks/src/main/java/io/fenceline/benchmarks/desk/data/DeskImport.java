package io.fenceline.benchmarks.desk.data;

import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Times;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Imports the desk's data from several hosts at once, for a history that one host would take long
 * to generate.
 */
@Command(name = "DeskImport", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeskImport {
  @Mixin private DeskData data = new DeskData();

  @Option(names = "--config", required = true, description = "The cluster's client.json.")
  private Path configFile;

  @Option(names = "--tables", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Table> tables = List.of(Table.values());

  @Option(
      names = "--end-time",
      required = true,
      description = "The end of the recorded ticks: a recent time, equal for all commands.")
  private String endTime;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskImport())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Command(
      name = "share",
      description = "Import share INDEX of COUNT through the gateway of that index.")
  void importShare(
      @CommandLine.Parameters(paramLabel = "INDEX") int index,
      @CommandLine.Parameters(paramLabel = "COUNT") int count) {
    ClientConfig config = HistoryImporter.selectGateway(ClientConfig.read(configFile), index);
    tables.forEach(table -> data.importShare(config, table, Times.parse(endTime), index, count));
  }

  @Command(name = "seal", description = "Seal the tables, once all shares are imported.")
  void sealTables() {
    var client = new FencelineClient(ClientConfig.read(configFile));
    tables.forEach(table -> DeskData.sealTable(client, table, Times.parse(endTime)));
  }
}
