/** Computes, encodes and reads the blocks of bars that batch runs use. */
package io.fenceline.engine.bars.block;
