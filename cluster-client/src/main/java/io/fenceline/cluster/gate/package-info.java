/** A node's typed calls to the gate shards. */
package io.fenceline.cluster.gate;
