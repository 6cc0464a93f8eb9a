package io.fenceline.testing.fuzz;

import io.fenceline.core.FencelineException;
import java.util.function.Predicate;

/**
 * One mutated input.
 *
 * @param description names its origin and options
 * @param action passes the input to the code under test
 * @param isUserError tells whether a refusal is one that a user can act on
 */
@SuppressWarnings("ArrayRecordComponent")
public record FuzzCase(
    String description, byte[] input, Runnable action, Predicate<FencelineException> isUserError) {}
