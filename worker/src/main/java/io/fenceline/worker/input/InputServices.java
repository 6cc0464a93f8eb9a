package io.fenceline.worker.input;

import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.catalog.CatalogClient;

/** A worker's access to datasets, which all its tasks share. */
public record InputServices(
    CatalogClient catalog, BlobClient blobs, ManifestCache manifests, SegmentCache segments) {}
