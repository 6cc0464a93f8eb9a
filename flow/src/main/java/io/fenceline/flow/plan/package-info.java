/** The graph of a compiled flow, with its id, retentions, checks and cost estimates. */
package io.fenceline.flow.plan;
