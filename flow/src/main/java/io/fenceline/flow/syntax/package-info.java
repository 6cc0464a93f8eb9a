/** The lexer, the parser and the expansion of includes. */
package io.fenceline.flow.syntax;
