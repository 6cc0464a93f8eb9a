package io.fenceline.client.http;

/** A request or response without fields. */
public record Empty() {}
