/**
 * The Java client's entry point and configuration, and the types that all parts of the API share.
 */
package io.fenceline.client;
