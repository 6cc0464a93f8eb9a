/** Ids, hashes, time, errors and small utilities, which depend on no other module. */
package io.fenceline.core;
