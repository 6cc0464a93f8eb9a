/** The store role: staging, verdicts, verification and repair. */
package io.fenceline.store;
