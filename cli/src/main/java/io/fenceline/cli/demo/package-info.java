/** The demo, which runs one flow in all modes while workers fail. */
package io.fenceline.cli.demo;
