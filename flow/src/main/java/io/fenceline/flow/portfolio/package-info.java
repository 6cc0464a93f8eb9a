/** The portfolio optimizer of {@code cs_optimize}. */
package io.fenceline.flow.portfolio;
