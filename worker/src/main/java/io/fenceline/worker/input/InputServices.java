package io.fenceline.worker.input;

import io.fenceline.rpc.catalog.CatalogClient;

/** A worker's access to datasets, which all its tasks share. */
public record InputServices(
    CatalogClient catalog, ManifestCache manifests, SegmentCache segments) {}
