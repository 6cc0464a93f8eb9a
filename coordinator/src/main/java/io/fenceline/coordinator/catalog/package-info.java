/** The replicated state machine of datasets, manifests, snapshots, producers and the registry. */
package io.fenceline.coordinator.catalog;
