package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Records;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.table.SourceFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Selects the stored specification by which a feed or a Kafka source reads its rows. */
public record FeedSpecs(Supplier<List<SourceSpec>> listSpecs) {
  /** Returns the options of the specification {@code name}, or {@code given} if that is null. */
  public ReadOptions resolveOptions(@Nullable String name, ReadOptions given) {
    if (name == null) {
      return given;
    }
    if (!hasOnlyFormat(given)) {
      throw createError(
          "--spec cannot be combined with flags that describe the rows; `dataset specs` prints its flags");
    }
    List<SourceSpec> specs = listSpecs.get();
    return specs.stream()
        .filter(spec -> spec.name().equals(name))
        .findFirst()
        .map(spec -> toFeedOptions(spec, given))
        .orElseThrow(() ->
            createError(
                "The dataset has no specification '%.80s', only %s"
                    .formatted(name, listNames(specs))));
  }

  /**
   * Returns the options of the specification whose columns {@code file} has, if {@code given} has
   * no flag and the file lacks the default columns. With those, it is read as in release 0.5.0.
   */
  public Optional<ReadOptions> findOptions(ReadOptions given, SourceFile file) {
    if (!hasOnlyFormat(given) || ColumnMapping.find(file, given).isPresent()) {
      return Optional.empty();
    }
    List<SourceSpec> matches =
        listSpecs.get().stream()
            .filter(spec -> ColumnMapping.find(file, toFeedOptions(spec, given)).isPresent())
            .toList();
    if (matches.stream().map(spec -> toFeedOptions(spec, given)).distinct().count() > 1) {
      throw createError(
          "%s has the columns of each of the specifications %s. Choose one with --spec NAME"
              .formatted(file.name(), listNames(matches)));
    }
    return matches.stream().findFirst().map(spec -> toFeedOptions(spec, given));
  }

  private static boolean hasOnlyFormat(ReadOptions options) {
    return withFormat(options, null).equals(ReadOptions.createDefault());
  }

  private static ReadOptions toFeedOptions(SourceSpec spec, ReadOptions given) {
    return withFormat(spec.options().withoutFileTime(), given.format());
  }

  private static ReadOptions withFormat(ReadOptions options, @Nullable InputFormat format) {
    return Records.replaceComponent(options, "format", format);
  }

  private static List<String> listNames(List<SourceSpec> specs) {
    return specs.stream().map(SourceSpec::name).toList();
  }

  private static FencelineException createError(String message) {
    return new FencelineException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
