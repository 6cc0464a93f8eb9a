/** Resolves names and types, refuses unsafe flows, and lowers the syntax to a plan. */
package io.fenceline.flow.check;
