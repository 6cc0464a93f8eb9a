package io.fenceline.flow.plan;

/** A result column, and the id of the node that computes it. */
public record Output(String name, int node) {}
