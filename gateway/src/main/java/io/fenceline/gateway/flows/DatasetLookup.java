package io.fenceline.gateway.flows;

import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Collection;
import java.util.Optional;

/** The datasets that one request can read. A name always gives the same state. Thread-safe. */
public interface DatasetLookup {
  Optional<DatasetInfo> findDataset(String name);

  Collection<String> listNames();

  /** Can throw a better error than the compiler's for a name that has no dataset here. */
  default void checkMissingDataset(String name) {}
}
