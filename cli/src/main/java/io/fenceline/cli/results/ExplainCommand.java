package io.fenceline.cli.results;

import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TerminalText;
import io.fenceline.cli.TextTable;
import io.fenceline.client.results.Explanation;
import io.fenceline.client.results.ResultApi;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Show where a published value came from, and the revisions that it did not see.")
public final class ExplainCommand extends ResultCommand {
  @Option(
      names = "--window",
      required = true,
      paramLabel = "TIME",
      description = "The window's end.")
  private Instant windowEnd;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "The row's key. A summary flow has none.")
  private @Nullable String key;

  @Option(names = "--column", paramLabel = "NAME", description = "Default: every output.")
  private @Nullable String column;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "List the newest N versions of each input. Default: 20.")
  private int limit = 20;

  @Mixin private JsonOption json;

  @Override
  protected void execute() throws IOException {
    Explanation explanation =
        callEndpoint(
            ResultApi.EXPLAIN_VALUE,
            new ResultApi.ExplainRequest(source, windowEnd, key, column, limit));
    printLine(
        json.formatOutput(
            explanation,
            TerminalText.escapeControls(formatExplanation(explanation).replace("\r\n", "\n"))));
  }

  private static String formatExplanation(Explanation explanation) {
    var sections = new StringJoiner("\n\n").add(formatProvenance(explanation));
    List<String> groupKeys = explanation.groupKeys();
    if (groupKeys != null && !groupKeys.isEmpty()) {
      sections.add(
          "The group has %d keys: %s".formatted(groupKeys.size(), String.join(", ", groupKeys)));
    }
    for (Explanation.InputUsage input : explanation.inputs()) {
      String subject = input.dataset() + (groupKeys == null ? "" : ", key " + input.key());
      sections.add(
          "Input %s, event times in (%s, %s]".formatted(subject, input.from(), input.to()));
      if (input.assumedKnownDelay() != null) {
        sections.add(
            "Its known times are assumed: event time + "
                + TerminalText.formatValue(input.assumedKnownDelay()));
      }
      sections.add(
          formatVersions(
              "Visible at the as-of time", input.visibleVersionCount(), input.visibleVersions()));
      if (input.releasedVersionCount() > 0) {
        sections.add(
            formatVersions(
                "Superseded, but read by first_release or a state",
                input.releasedVersionCount(),
                input.releasedVersions()));
      }
      if (input.isGenerationSuperseded()) {
        sections.add(
            "A backfill, revert or restore has superseded the generation that the value read. The later versions are those of the current generation.");
      }
      sections.add(
          formatVersions("Known only later", input.laterVersionCount(), input.laterVersions()));
      if (input.upstream() != null) {
        sections.add(
            "Its newest visible window:\n"
                + formatExplanation(input.upstream()).indent(4).stripTrailing());
      }
    }
    if (explanation.usesOtherKeys()) {
      sections.add("The flow also reads other keys' records, which are not listed.");
    }
    sections.add("Flow source:\n" + explanation.flow().text().stripTrailing());
    explanation
        .flow()
        .includes()
        .forEach((path, text) -> sections.add("Included " + path + ":\n" + text.stripTrailing()));
    return sections.toString();
  }

  private static String formatProvenance(Explanation explanation) {
    return new TextTable("values", explanation.values())
        .addRow("key", explanation.key())
        .addRow("window end", explanation.windowEnd())
        .addRow("as of", explanation.asOf())
        .addRow("content hash", explanation.contentHash())
        .addRow("flow id", explanation.flowId())
        .addRow("params", explanation.params())
        .addRow("snapshot", explanation.snapshotId())
        .addRow("published by run", explanation.runId())
        .addRow("worker", explanation.workerId())
        .addRow("fence token", explanation.fenceToken())
        .addRow("committed", explanation.commitTime())
        .addRow("silent producers", formatSilentProducers(explanation))
        .toString();
  }

  private static Object formatSilentProducers(Explanation explanation) {
    List<String> ids = explanation.silentProducers();
    if (!explanation.isSilenceUnknown()) {
      return ids;
    }
    return ids.isEmpty() ? "unknown" : String.join(", ", ids) + ", and possibly others";
  }

  private static String formatVersions(
      String title, long count, List<Explanation.InputVersion> versions) {
    if (count == 0) {
      return title + ": none";
    }
    var table = new TextTable("EVENT TIME", "RECORD ID", "KNOWN TIME", "VALUES");
    for (Explanation.InputVersion version : versions) {
      table.addRow(
          version.eventTime(),
          version.recordId(),
          version.knownTime(),
          version.deleted() ? "deleted" : version.values());
    }
    return "%s (%d of %d):\n%s".formatted(title, versions.size(), count, table);
  }
}
