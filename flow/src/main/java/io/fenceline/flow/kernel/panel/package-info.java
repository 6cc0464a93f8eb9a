/** The arithmetic of regressions over keys and time. */
package io.fenceline.flow.kernel.panel;
