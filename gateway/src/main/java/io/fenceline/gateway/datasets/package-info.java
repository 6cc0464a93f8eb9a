/** The routes that describe datasets and read their records. */
package io.fenceline.gateway.datasets;
