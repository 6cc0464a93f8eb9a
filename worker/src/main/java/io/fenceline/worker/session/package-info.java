/** Takes leases from the scheduler, and stages and commits their attempts' output. */
package io.fenceline.worker.session;
