/** Hosts replicated groups on SOFAJRaft, and keeps a stale disk from voting. */
package io.fenceline.raft;
