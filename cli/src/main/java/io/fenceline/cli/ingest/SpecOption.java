package io.fenceline.cli.ingest;

import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flag by which a feed or a Kafka source reads its rows as an import's source does. */
final class SpecOption {
  @Option(
      names = "--spec",
      paramLabel = "NAME",
      description = "Read by the dataset's specification of this name, instead of by flags.")
  private @Nullable String name;

  ReadOptions resolveOptions(ReadFlags flags, Supplier<List<SourceSpec>> listSpecs) {
    ReadOptions given = flags.toOptions();
    if (name == null) {
      return given;
    }
    if (!given.equals(ReadOptions.createDefault())) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--spec cannot be combined with flags that describe the rows; `dataset specs` prints its flags");
    }
    List<SourceSpec> specs = listSpecs.get();
    ReadOptions stored =
        specs.stream()
            .filter(spec -> spec.name().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.NOT_FOUND,
                    "The dataset has no specification '%s', only %s"
                        .formatted(name, specs.stream().map(SourceSpec::name).toList())))
            .options();
    return stored.withoutFileTime();
  }
}
