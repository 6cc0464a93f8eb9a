/** Stages blobs on stores and reads them, with hedging and verification. */
package io.fenceline.cluster.blob;
