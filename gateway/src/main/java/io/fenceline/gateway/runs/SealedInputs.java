package io.fenceline.gateway.runs;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.record.Schema;
import io.fenceline.gateway.datasets.Snapshots;
import io.fenceline.gateway.flows.DatasetLookup;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The datasets that one request can read: those of its snapshot, or each one's newest seal. */
final class SealedInputs implements DatasetLookup {
  private final CatalogClient catalog;
  private final Map<String, DatasetSeal> seals;
  private final @Nullable Snapshot snapshot;
  private final Function<DatasetSeal, Schema> schemaReader;

  SealedInputs(
      CatalogClient catalog,
      List<DatasetSeal> sealList,
      @Nullable Snapshot snapshot,
      Function<DatasetSeal, Schema> schemaReader) {
    this.schemaReader = schemaReader;
    this.catalog = catalog;
    this.snapshot = snapshot;
    seals =
        sealList.stream().collect(Collectors.toMap(seal -> seal.current().name(), seal -> seal));
  }

  @Override
  public Optional<DatasetInfo> findDataset(String name) {
    return snapshot != null
        ? snapshot.findDataset(name)
        : Optional.ofNullable(seals.get(name))
            .map(DatasetSeal::sealed)
            .map(sealed -> sealed.withSchema(schemaReader.apply(getSeal(name))));
  }

  @Override
  public Set<String> listNames() {
    return seals.keySet();
  }

  Set<String> listSparseNames() {
    return seals.keySet().stream()
        .filter(name -> getSeal(name).isSparse())
        .collect(Collectors.toSet());
  }

  /** Tells a dataset that exists, but is not sealed, from a misspelling. */
  @Override
  public void checkMissingDataset(String name) {
    if (seals.containsKey(name)) {
      throw Snapshots.createUnsealedError(snapshot == null ? null : snapshot.snapshotId(), name);
    }
  }

  DatasetInfo getDataset(String name) {
    return findDataset(name).orElseThrow();
  }

  /** Returns a snapshot that holds {@code inputs}, which is created if they were sealed apart. */
  ContentHash resolveSnapshot(List<DatasetInfo> inputs) {
    if (!inputs.stream().allMatch(input -> input.equals(getDataset(input.name())))) {
      // No snapshot need hold a superseded generation; the id still tells what was read.
      return Snapshot.computeId(inputs);
    }
    if (snapshot != null) {
      return snapshot.snapshotId();
    }
    var snapshotIds = new TreeMap<String, ContentHash>();
    inputs.forEach(input ->
        snapshotIds.put(input.name(), Objects.requireNonNull(getSeal(input.name()).snapshotId())));
    if (Set.copyOf(snapshotIds.values()).size() == 1) {
      return snapshotIds.firstEntry().getValue();
    }
    ContentHash combinedId =
        Snapshot.computeId(
            inputs.stream().sorted(Comparator.comparing(DatasetInfo::name)).toList());
    return catalog
        .find(new CatalogQuery.GetSnapshot(combinedId))
        .orElseGet(() -> catalog.call(new CatalogCommand.CombineSeals(snapshotIds)))
        .snapshotId();
  }

  /** Returns the named snapshot's generations of {@code inputs}, or null if none is named. */
  @Nullable List<ContentHash> listPinnedIds(List<DatasetInfo> inputs) {
    return snapshot == null
        ? null
        : inputs.stream().map(input -> getDataset(input.name()).datasetId()).distinct().toList();
  }

  /** Describes what the newest seals of {@code inputs} lack. A chosen snapshot needs no note. */
  List<String> describeUnsealedRows(List<DatasetInfo> inputs, boolean hasDefaultEnd) {
    var notes = new ArrayList<String>();
    for (DatasetInfo sealed : snapshot == null ? inputs : List.<DatasetInfo>of()) {
      DatasetInfo current = getSeal(sealed.name()).current();
      if (!current.datasetId().equals(getDataset(sealed.name()).datasetId())) {
        notes.add(
            "Dataset '%s' has a backfill or another new generation that is not sealed, so the run reads the earlier one. Seal it with 'fenceline snapshot seal'"
                .formatted(sealed.name()));
      } else if (hasDefaultEnd
          && current.datasetId().equals(sealed.datasetId())
          && current.statistics().maxKnownTime() > sealed.frontier()) {
        notes.add(
            "Dataset '%s' has unsealed rows, known up to %s, but the run ends at its frontier %s. Seal them with 'fenceline snapshot seal'"
                .formatted(
                    sealed.name(),
                    Times.format(current.statistics().maxKnownTime()),
                    Times.format(sealed.frontier())));
      }
    }
    return notes;
  }

  private DatasetSeal getSeal(String name) {
    return Objects.requireNonNull(seals.get(name));
  }
}
