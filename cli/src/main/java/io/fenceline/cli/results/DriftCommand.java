package io.fenceline.cli.results;

import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.cli.WindowOptions;
import io.fenceline.client.results.DriftReport;
import io.fenceline.client.results.ResultApi;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Show how far everything known now would have moved published values. Publishes nothing.")
public final class DriftCommand extends ResultCommand {
  @Mixin private WindowOptions windows;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Compare at most N evenly spread windows, up to 1000. Default: 100.")
  private @Nullable Integer limit;

  @Mixin private JsonOption json;

  @Override
  protected void execute() throws IOException {
    DriftReport report =
        callEndpoint(
            ResultApi.MEASURE_DRIFT,
            new ResultApi.DriftRequest(source, windows.getFrom(), windows.getTo(), limit));
    var table =
        new TextTable(
            "COLUMN", "VALUES", "CHANGED", "TO OR FROM NULL", "MEAN DIFFERENCE", "LARGEST CHANGE");
    for (DriftReport.ColumnDrift drift : report.columns()) {
      DriftReport.ValueChange change = drift.largestChange();
      table.addRow(
          drift.column(),
          drift.valueCount(),
          drift.changedCount(),
          drift.nullChangedCount(),
          drift.meanAbsoluteDifference(),
          change == null
              ? null
              : "%s -> %s (%s, %s)"
                  .formatted(
                      change.published(), change.hindsight(), change.key(), change.windowEnd()));
    }
    printStatus(
        "Compared %d of %d windows with hindsight"
            .formatted(report.comparedWindowCount(), report.windowCount()));
    printLine(json.formatOutput(report, table));
  }
}
