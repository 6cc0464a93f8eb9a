/** The interface between the two stages: versioned bars. */
package io.fenceline.engine.bars;
