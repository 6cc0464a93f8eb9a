/** The messages of membership, and the envelope of a request to a replicated group. */
package io.fenceline.protocol.cluster;
