package io.fenceline.protocol.catalog;

import io.fenceline.core.GroupId;
import io.fenceline.protocol.cluster.GroupRequest;

/** A request that the catalog's leader answers. */
public interface CatalogRequest<R> extends GroupRequest<R> {
  @Override
  default GroupId groupId() {
    return GroupId.CATALOG;
  }
}
