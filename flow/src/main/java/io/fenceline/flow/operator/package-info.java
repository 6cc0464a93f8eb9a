/** The catalog of operators: signatures, types, versions and reference texts. */
package io.fenceline.flow.operator;
