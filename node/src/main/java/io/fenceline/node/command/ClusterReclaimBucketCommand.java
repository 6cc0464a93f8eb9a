package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.store.tier.BucketReclaimer;
import io.fenceline.store.tier.ObjectTier;
import io.fenceline.store.tier.TierSettings;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster reclaim-bucket}. */
@Command(
    name = "reclaim-bucket",
    description = {
      "Take the bucket back from a copy of this cluster, and cancel the copy's pending deletions.",
      "The coordinators must run. The copy is superseded, and should be stopped first."
    })
public final class ClusterReclaimBucketCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Spec private CommandSpec command;

  @Option(
      names = "--accept-data-loss",
      description = "Continue if the copy has already deleted objects of this cluster.")
  private boolean acceptsDataLoss;

  @Override
  public Integer call() {
    ClusterDirectory directory = directoryOption.getDirectory();
    TierSettings settings = directory.readTierSettings();
    if (settings == null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s holds no cluster with an object store".formatted(directory.path()));
    }
    ObjectTier.checkAccess(settings);
    BucketReclaimer.Result result;
    try (NodeContext context = OperatorContext.open(directory)) {
      result = BucketReclaimer.reclaimBucket(context, settings, acceptsDataLoss);
    }
    PrintWriter output = command.commandLine().getErr();
    if (result.groupIds().isEmpty()) {
      output.printf("This cluster already owns %s. Nothing was changed.%n", settings.url());
    } else {
      output.printf(
          "This cluster owns the objects of %s in %s again, and %d of them are missing. The copy's pending deletions are canceled. Start the stores with `cluster up`.%n",
          result.groupIds(), settings.url(), result.missingObjectCount());
    }
    return 0;
  }
}
