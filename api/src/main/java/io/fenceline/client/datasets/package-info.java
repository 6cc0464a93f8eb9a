/** The endpoints and records for datasets and snapshots. */
package io.fenceline.client.datasets;
