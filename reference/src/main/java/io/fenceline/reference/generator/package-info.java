/** Random flows and data for tests. */
package io.fenceline.reference.generator;
