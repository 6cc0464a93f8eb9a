/** Renews a node's leases and reports their loss. */
package io.fenceline.cluster.lease;
