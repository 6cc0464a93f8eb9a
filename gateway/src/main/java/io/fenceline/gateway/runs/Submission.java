package io.fenceline.gateway.runs;

import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;

/** One run of a request. */
sealed interface Submission {
  /** A run that is yet to be admitted. */
  record NewRun(RunSpec spec) implements Submission {}

  /** The run that an earlier attempt started, which is not validated or admitted again. */
  record Repeat(RunStatus run) implements Submission {}
}
