/** The command line's entry point, shared options and terminal output. */
package io.fenceline.cli;
