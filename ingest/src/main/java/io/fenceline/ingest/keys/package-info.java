/** Checks that a source spells each key as the dataset does. */
package io.fenceline.ingest.keys;
