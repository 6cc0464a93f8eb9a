/** The tables that both state machines share: leases, committed blobs and moved objects. */
package io.fenceline.coordinator.lease;
