package io.fenceline.flow.operator;

/** The code that computes an operator. Each {@link Family} has its own subinterface. */
public interface Kernel {}
