package io.fenceline.protocol.catalog;

import java.util.List;
import java.util.stream.Stream;

/**
 * The names under which a command is ordered against the commands of other requests.
 *
 * @param changed what the command changes
 * @param superseding the targets whose change by a later request it would undo
 */
public record FenceTargets(List<String> changed, List<String> superseding) {
  /** The registry namespace whose keys are {@code OWNER/NAME/VERSION}. */
  public static final String FLOW_VERSIONS = "flow-versions";

  /** Returns no targets for a command that a lease fences, or that undoes nothing. */
  public static FenceTargets of(CatalogCommand command) {
    return switch (command) {
      case CatalogCommand.CommitImport commit when isModelVersion(commit) -> ofModelVersion(commit);
      case CatalogCommand.CommitImport commit -> ofDatasetContent(commit.datasetName());
      case CatalogCommand.ChangeColumnTypes change -> ofDatasetContent(change.datasetName());
      case CatalogCommand.MarkSparse mark -> ofDatasetContent(mark.datasetName());
      case CatalogCommand.OpenDataset open -> ofOpenedDatasets(List.of(open.datasetName()));
      case CatalogCommand.OpenInputs open -> ofOpenedDatasets(open.datasetNames());
      case CatalogCommand.CloseDataset close ->
          new FenceTargets(
              List.of(formatDataset(close.datasetName()), formatClose(close.datasetName())),
              List.of(formatDataset(close.datasetName())));
      case CatalogCommand.HoldDatasets hold -> ofOpenedDatasets(hold.datasetNames());
      case CatalogCommand.RevertDataset revert ->
          new FenceTargets(
              List.of(formatDataset(revert.datasetName()), formatRevert(revert.datasetName())),
              List.of(formatDataset(revert.datasetName())));
      case CatalogCommand.SealSnapshot seal ->
          of(seal.datasetNames().stream().map(FenceTargets::formatDataset).toList());
      case CatalogCommand.ChangeAccess change -> ofDatasetPart(change.datasetName(), "access");
      case CatalogCommand.OpenProducer open ->
          ofDatasetPart(open.datasetName(), "producer\n" + open.producerId());
      case CatalogCommand.StampTargets stamp -> of(stamp.targets());
      case CatalogCommand.PutEntries put -> of(put.targets());
      case CatalogCommand.RecordSubmission submission -> of(submission.targets());
      // Only the logs of release 0.5.0 have a version outside those two commands.
      case CatalogCommand.PutEntry put when put.namespace().equals(FLOW_VERSIONS) ->
          new FenceTargets(
              List.of(formatFlowName(put.key().substring(0, put.key().lastIndexOf('/') + 1))),
              List.of());
      case CatalogCommand.PutEntry put -> ofEntry(put.namespace(), put.key());
      case CatalogCommand.DeleteEntry delete -> ofEntry(delete.namespace(), delete.key());
      default -> of(List.of());
    };
  }

  public static FenceTargets of(List<String> targets) {
    return new FenceTargets(targets, targets);
  }

  /** Returns the target of the versions whose keys start with {@code keyPrefix}. */
  public static String formatFlowName(String keyPrefix) {
    return "flow\n" + keyPrefix;
  }

  private static FenceTargets ofDatasetContent(String name) {
    return new FenceTargets(List.of(formatDataset(name)), List.of(formatRevert(name)));
  }

  private static FenceTargets ofOpenedDatasets(List<String> names) {
    return new FenceTargets(
        names.stream().map(FenceTargets::formatDataset).toList(),
        names.stream().flatMap(name -> Stream.of(formatRevert(name), formatClose(name))).toList());
  }

  /** A model's version is a single row, and has none of the details of an imported file. */
  private static boolean isModelVersion(CatalogCommand.CommitImport commit) {
    return commit.details() == null
        && commit.segments().size() == 1
        && commit.segments().getFirst().statistics().rowCount() == 1;
  }

  /** A version replaces the one with its known time. */
  private static FenceTargets ofModelVersion(CatalogCommand.CommitImport commit) {
    String dataset = formatDataset(commit.datasetName());
    String version =
        dataset + "\nversion\n" + commit.segments().getFirst().statistics().minKnownTime();
    return new FenceTargets(
        List.of(dataset, version), List.of(formatRevert(commit.datasetName()), version));
  }

  private static FenceTargets ofDatasetPart(String name, String part) {
    String target = formatDataset(name) + "\n" + part;
    return new FenceTargets(List.of(formatDataset(name), target), List.of(target));
  }

  private static FenceTargets ofEntry(String namespace, String key) {
    return of(List.of("entry\n" + namespace + "\n" + key));
  }

  public static String formatDataset(String name) {
    return "dataset\n" + name;
  }

  private static String formatRevert(String name) {
    return formatDataset(name) + "\nrevert";
  }

  private static String formatClose(String name) {
    return formatDataset(name) + "\nclose";
  }
}
