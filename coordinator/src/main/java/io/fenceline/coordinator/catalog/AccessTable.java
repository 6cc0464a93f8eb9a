package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand.ChangeAccess;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner and grants of each dataset. One without a record belongs to {@code admin}.
 *
 * <p>Invariant: a dataset gets its owner in the command that creates it, so of two users who create
 * one name at once, the second is refused. Confined to its state machine.
 */
final class AccessTable {
  private static final String DEFAULT_OWNER = "admin";

  private final RecordStore records;
  private final DatasetTable datasets;
  private final Map<String, DatasetAccess> accessByName = new HashMap<>();

  AccessTable(RecordStore records, DatasetTable datasets) {
    this.records = records;
    this.datasets = datasets;
    records
        .listPrefix(CatalogKeys.DATASET_ACCESS, DatasetAccess.class)
        .forEach(access -> accessByName.put(access.name(), access));
  }

  DatasetAccess getAccess(String name) {
    datasets.checkExistence(name);
    return accessByName.getOrDefault(
        name, new DatasetAccess(name, DEFAULT_OWNER, List.of(), List.of(), false));
  }

  List<DatasetAccess> listAccess(boolean onlyPrivate) {
    return datasets.listDatasets().stream()
        .map(dataset -> getAccess(dataset.name()))
        .filter(access -> access.isPrivate() || !onlyPrivate)
        .toList();
  }

  CatalogQuery.OwnerBytes countBytesByOwner(Predicate<String> ownerFilter) {
    Map<String, Long> byteCounts = new TreeMap<>();
    datasets
        .countBytesByName(name -> ownerFilter.test(getAccess(name).owner()))
        .forEach(
            (name, byteCount) -> byteCounts.merge(getAccess(name).owner(), byteCount, Long::sum));
    return new CatalogQuery.OwnerBytes(byteCounts);
  }

  /** Runs {@code change}, which can create the dataset, if {@code author} may change it. */
  <R> R applyChange(String name, @Nullable Author author, Supplier<R> change) {
    if (author == null) {
      return change.get();
    }
    DatasetAccess access =
        datasets.findDataset(name).isPresent()
            ? getAccess(name)
            : new DatasetAccess(name, author.user(), List.of(), List.of(), false);
    access.checkWriter(author);
    if (author.makesPrivate() && !access.isPrivate()) {
      access.checkOwner(author);
      access = new DatasetAccess(name, access.owner(), access.writers(), access.readers(), true);
    }
    R result = change.get();
    saveAccess(access);
    return result;
  }

  DatasetAccess changeAccess(ChangeAccess change, LogTime time) {
    DatasetAccess current = getAccess(change.datasetName());
    var writers = new TreeSet<>(current.writers());
    var readers = new TreeSet<>(current.readers());
    for (List<String> users : List.of(change.writers(), change.readers(), change.revoked())) {
      users.forEach(writers::remove);
      users.forEach(readers::remove);
    }
    writers.addAll(change.writers());
    readers.addAll(change.readers());
    var access =
        new DatasetAccess(
            current.name(),
            Objects.requireNonNullElse(change.owner(), current.owner()),
            List.copyOf(writers),
            List.copyOf(readers),
            Objects.requireNonNullElse(change.isPrivate(), current.isPrivate()));
    // The repeat of a transfer comes from a user who is no longer the owner.
    boolean tracksOwners = time.policy().tracksPreviousOwners();
    Key previousOwnerKey = CatalogKeys.PREVIOUS_OWNERS.add(current.name());
    boolean mayRepeat =
        !tracksOwners
            || records
                .find(previousOwnerKey, String.class)
                .filter(change.author().user()::equals)
                .isPresent();
    if (change.owner() == null || !access.equals(current) || !mayRepeat) {
      current.checkOwner(change.author());
    }
    if (tracksOwners && !access.owner().equals(current.owner())) {
      records.put(previousOwnerKey, current.owner());
    } else if (tracksOwners && !access.equals(current)) {
      // A repeat would disclose the grants that the new owner made.
      records.delete(previousOwnerKey);
    }
    saveAccess(access);
    return access;
  }

  Ack deletePreviousOwner(String user) {
    // The order is irrelevant, because each deletion is independent.
    for (String name : accessByName.keySet()) {
      Key key = CatalogKeys.PREVIOUS_OWNERS.add(name);
      if (records.find(key, String.class).filter(user::equals).isPresent()) {
        records.delete(key);
      }
    }
    return Ack.INSTANCE;
  }

  private void saveAccess(DatasetAccess access) {
    if (!access.equals(accessByName.put(access.name(), access))) {
      records.put(CatalogKeys.DATASET_ACCESS.add(access.name()), access);
    }
  }
}
