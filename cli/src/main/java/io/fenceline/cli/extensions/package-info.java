/** The commands for plug-ins and models. */
package io.fenceline.cli.extensions;
