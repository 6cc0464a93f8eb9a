/** A replica's log, snapshots and key-value store on disk. */
package io.fenceline.raft.storage;
