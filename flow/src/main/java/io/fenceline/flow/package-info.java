/** The compiler's entry point, and a flow's source and stored definition. */
package io.fenceline.flow;
