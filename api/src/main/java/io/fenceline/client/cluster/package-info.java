/** The endpoints and records for a cluster's status, nodes and caches. */
package io.fenceline.client.cluster;
