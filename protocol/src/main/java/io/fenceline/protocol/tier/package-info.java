/** The commands and queries that track blobs in an object store. */
package io.fenceline.protocol.tier;
