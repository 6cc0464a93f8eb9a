/** The interfaces that a user's operator implements. */
package io.fenceline.spi;
