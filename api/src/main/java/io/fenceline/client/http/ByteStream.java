package io.fenceline.client.http;

/** The response type of an {@link Endpoint} that streams bytes instead of one JSON document. */
public enum ByteStream {}
