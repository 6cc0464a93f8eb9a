/** Assembles the worker role. */
package io.fenceline.worker;
