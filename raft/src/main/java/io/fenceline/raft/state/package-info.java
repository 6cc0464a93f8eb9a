/** The interface of a state machine, and the format and rules of its log entries. */
package io.fenceline.raft.state;
