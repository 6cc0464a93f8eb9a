package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Records;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.SpecPremises;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a feed or a Kafka source reads its rows: by the specification that it names, or else by its
 * own flags alone.
 */
public record FeedSpec(ReadOptions options, @Nullable SourceSpec source) {
  /** {@code listSpecs} is called only if {@code name} is not null. */
  public static FeedSpec resolve(
      @Nullable String name, ReadOptions given, Supplier<List<SourceSpec>> listSpecs) {
    if (name == null) {
      return new FeedSpec(given, null);
    }
    if (!withFormat(given, null).equals(ReadOptions.createDefault())) {
      throw createError(
          "--spec cannot be combined with flags that describe the rows; `dataset specs` prints its flags");
    }
    List<SourceSpec> specs = listSpecs.get();
    return specs.stream()
        .filter(spec -> spec.name().equals(name))
        .findFirst()
        .map(spec ->
            new FeedSpec(withFormat(spec.options().withoutFileTime(), given.format()), spec))
        .orElseThrow(() ->
            createError(
                "The dataset has no specification '%.80s', only %s"
                    .formatted(name, specs.stream().map(SourceSpec::name).toList())));
  }

  /** Returns {@code given}, or else the specification's {@code --repeats}. */
  public @Nullable Repeats selectRepeats(@Nullable Repeats given) {
    return given != null || source == null ? given : source.repeats();
  }

  /**
   * Refuses rows without record ids if their producer was opened with another {@code --repeats}.
   */
  public void checkRepeats(Supplier<@Nullable Repeats> findProducerRepeats) {
    if (source != null
        && source.repeats() != null
        && source.repeats() != findProducerRepeats.get()) {
      throw createError(
          "The specification '%s' has --repeats %s, but the producer has another rule. Open it with this spec, and without repeats"
              .formatted(source.name(), source.repeats().name().toLowerCase(Locale.ROOT)));
    }
  }

  /** Refuses a file that contradicts what a stored flag assumes. */
  public void checkFile(SourceFile file, Schema datasetSchema) {
    if (source == null || !SpecPremises.hasPremises(options)) {
      return;
    }
    var premises = new SpecPremises(options, ReadOptions.createDefault(), source.layout());
    try {
      premises.checkEncoding(file);
      try (TableReader table = TableReader.open(file, options.withoutFooter())) {
        if (table.findDelimiter().isPresent() || premises.needsGroupingCheck(null)) {
          table.addAbsentColumns(new OptionalFields(options)::listAbsentNames);
          premises.checkLayout(table, ColumnMapping.resolveForFeed(table, options), datasetSchema);
        }
      }
    } catch (FencelineException e) {
      throw new FencelineException(
          e.getErrorCode(),
          "%s. A feed takes flags only instead of --spec, so repeat the others: %s"
              .formatted(e.getMessage(), source.flags()),
          e);
    }
  }

  /** A Kafka source keeps no specification, so it cannot check its records as a file's. */
  public void checkKafkaSource() {
    if (source == null) {
      return;
    }
    var premises = new SpecPremises(options, ReadOptions.createDefault(), source.layout());
    if (premises.needsGroupingCheck(null) && premises.hasAmbiguousGrouping()) {
      throw createError(
          "The specification '%s' has a --thousands-separator for delimited files, which can be the decimal separator in a record's strings. Instead of --spec, pass those of its flags that apply to the topic: %s"
              .formatted(source.name(), source.flags()));
    }
  }

  private static ReadOptions withFormat(ReadOptions options, @Nullable InputFormat format) {
    return Records.replaceComponent(options, "format", format);
  }

  private static FencelineException createError(String message) {
    return new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
