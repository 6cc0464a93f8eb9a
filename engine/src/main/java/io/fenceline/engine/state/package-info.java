/** Checkpoints of a flow's states, and resuming from one. */
package io.fenceline.engine.state;
