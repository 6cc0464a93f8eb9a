/** The state of each node of a plan, with its rows and their revisions. */
package io.fenceline.engine.graph;
