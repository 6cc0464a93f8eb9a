package io.fenceline.core.trace;

import java.util.Locale;

/** A part of a wait, in the usual order. The coordinators store the names, so none may change. */
public enum Phase {
  /** From the arrival of a request until it is logged or, for a feed batch, until it is read. */
  SUBMISSION,
  /** Waiting for a task's slot, or behind a stream's earlier windows. */
  QUEUE,
  /** From a lease's grant until its worker starts the task. */
  DISPATCH,
  /** An attempt's uncommitted time before it failed or was hedged, and the wait for its retry. */
  LOST,
  /** Waiting for segments, bars, shared columns, the feed or an input flow. */
  INPUTS,
  MEMORY,
  /** Runnable, but held back as long work until other work leaves a core. */
  THROTTLE,
  /** Runnable, in the kernel's run queue. */
  CORES,
  /** CPU time. */
  EVALUATION,
  /** Waiting for the process that runs a user's operator. */
  PLUGIN,
  /** Blocked outside any span: by a garbage collection, a page fault, a lock or a signal. */
  PAUSE,
  /** Waiting for stores, except for their disks. */
  STAGING,
  /** Waiting for a store to write and sync, including its queue of writes. */
  FSYNC,
  COMMIT,
  DOWNLOAD,
  /** Its trace is no longer retained, or a release without traces ran it. */
  UNKNOWN;

  /** Returns the name in the API and in metrics. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
