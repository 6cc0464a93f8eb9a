package io.fenceline.benchmarks.desk.cluster;

/** A fault of whole hosts, which occurs once in a trial. */
enum HostFault {
  /** The last hosts that together have at least 2% of the nodes reach no other host for 30 s. */
  CUT_OFF(0.38),

  /** The nodes of the middle host run for a tenth of the time, for 60 s. */
  SLOW(0.44),

  /** The host of the scheduler's leader loses its nodes and their data, and does not return. */
  DESTROY(0.7);

  /** Its start, as a fraction of the trial. None coincides with the burst or the storage faults. */
  final double position;

  HostFault(double position) {
    this.position = position;
  }
}
