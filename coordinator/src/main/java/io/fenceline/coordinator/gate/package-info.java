/** The replicated state machine of runs, tasks and publications, with the fenced commit. */
package io.fenceline.coordinator.gate;
