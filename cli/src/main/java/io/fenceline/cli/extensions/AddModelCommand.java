package io.fenceline.cli.extensions;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.PrivateOption;
import io.fenceline.client.extensions.ExtensionApi;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Add a version of a model for predict(), creating the model at first use.")
public final class AddModelCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The name of the model's dataset.")
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "XGBoost JSON, LightGBM text or ONNX.")
  private Path file;

  @Option(
      names = "--known-time",
      paramLabel = "TIME",
      description =
          "The time from which the version existed: after all its training data was known. A date means the end of that day.")
  private @Nullable String knownTime;

  @Option(
      names = "--timezone",
      paramLabel = "ZONE",
      description = "The zone of a --known-time that is only a date. Default: UTC.")
  private @Nullable String timezone;

  @Option(names = "--live", description = "Make the model live. The version is known from now.")
  private boolean isLive;

  @Option(
      names = "--missing",
      paramLabel = "NUMBER",
      description =
          "The missing= with which an XGBoost model was trained: NaN for its default, or a number. Required unless the file records it.")
  private @Nullable String missing;

  @Mixin private PrivateOption privacy;

  @Override
  protected void execute() {
    var request =
        new ExtensionApi.AddModelRequest(
            name, knownTime, timezone, isLive, privacy.isSet(), missing, null);
    ExtensionApi.ModelVersion version = createClient().addModel(request, file);
    printStatus(
        "Model %s has %s over %s features from %s"
            .formatted(
                name,
                version.treeCount() == 0 ? "a network" : version.treeCount() + " trees",
                version.featureCount(),
                version.knownTime()));
    if (!isLive && version.knownTime().isBefore(Instant.now())) {
      printStatus(
          "Note: --known-time is in the past, and has no receipt. A backtest looks ahead if any training data was known later. Python's add_model(trained_on=) checks that");
    }
  }
}
