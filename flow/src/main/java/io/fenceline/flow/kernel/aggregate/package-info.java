/** The arithmetic that folds a bar's records. */
package io.fenceline.flow.kernel.aggregate;
