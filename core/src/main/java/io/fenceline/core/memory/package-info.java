/** The one account from which a process's caches and buffers get their heap. */
package io.fenceline.core.memory;
