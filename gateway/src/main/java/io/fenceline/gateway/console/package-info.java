/** Serves the web console's files. */
package io.fenceline.gateway.console;
