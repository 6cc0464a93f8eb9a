/** Moves blobs to an object store, and reads and deletes them there. */
package io.fenceline.store.tier;
