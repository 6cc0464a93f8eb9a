/** The commands, queries and replies of the gate shards and the scheduler. */
package io.fenceline.protocol.gate;
