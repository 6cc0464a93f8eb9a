package io.fenceline.cli.runs;

import io.fenceline.client.runs.RunRequest;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The tags of a submission. */
final class TagOption {
  @Option(
      names = "--tag",
      paramLabel = "TAG",
      description = "A label for 'runs list --tag'. Repeatable.")
  private List<String> tags = new ArrayList<>();

  RunRequest.Builder addTags(RunRequest.Builder builder) {
    tags.forEach(builder::addTag);
    return builder;
  }
}
