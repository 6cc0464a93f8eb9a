/** The format of published windows. */
package io.fenceline.core.result;
