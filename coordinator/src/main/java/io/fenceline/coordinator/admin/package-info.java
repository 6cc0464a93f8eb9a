/** Changes of membership, exports of state and the recovery of a quorum. */
package io.fenceline.coordinator.admin;
