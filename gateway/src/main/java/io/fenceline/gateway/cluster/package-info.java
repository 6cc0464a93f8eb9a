/** The routes that act on the workers' caches. */
package io.fenceline.gateway.cluster;
