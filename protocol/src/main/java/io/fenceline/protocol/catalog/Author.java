package io.fenceline.protocol.catalog;

/**
 * The user who changes a dataset.
 *
 * @param makesPrivate whether the dataset becomes private with the change
 */
public record Author(String user, boolean isAdmin, boolean makesPrivate) {}
