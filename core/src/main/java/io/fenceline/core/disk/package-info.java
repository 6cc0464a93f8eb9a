/** Paced and direct writes to a disk. */
package io.fenceline.core.disk;
