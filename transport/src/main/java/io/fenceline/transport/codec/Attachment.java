package io.fenceline.transport.codec;

/** A value that travels beside an encoded message, which holds only its index. */
public interface Attachment {}
