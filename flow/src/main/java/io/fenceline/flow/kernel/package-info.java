/** The arithmetic of element-wise and cross-sectional operators. */
package io.fenceline.flow.kernel;
