package io.fenceline.gateway.flows;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the current generation of each dataset at its first use. */
public final class CurrentDatasets implements DatasetLookup {
  private final CatalogClient catalog;
  private final Map<String, Optional<DatasetInfo>> datasetsByName = new ConcurrentHashMap<>();

  public CurrentDatasets(CatalogClient catalog) {
    this.catalog = catalog;
  }

  @Override
  public Optional<DatasetInfo> findDataset(String name) {
    return datasetsByName.computeIfAbsent(
        name, _ -> catalog.find(new CatalogQuery.GetDataset(name)));
  }

  @Override
  public Collection<String> listNames() {
    return catalog.call(new CatalogQuery.ListSeals()).stream()
        .map(seal -> seal.current().name())
        .toList();
  }
}
