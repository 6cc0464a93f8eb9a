/** Leases and their renewal. */
package io.fenceline.protocol.lease;
