/** A node's typed calls to the catalog. */
package io.fenceline.cluster.catalog;
