/** The cluster's status, metrics and alerts. */
package io.fenceline.gateway.status;
