/** Maintains bars step by step, for streams and replays. */
package io.fenceline.engine.bars.live;
