package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import org.jspecify.annotations.Nullable;

/** The entries of a replica's log that are on its disk. They can change between two calls. */
public interface DurableLog {
  /** Returns the position of the last entry, which is empty if a snapshot covers them all. */
  LogPosition getLastPosition();

  @Nullable LogEntry getEntry(long index);
}
