/** Writes and restores a cluster's backups. */
package io.fenceline.coordinator.backup;
