/** The endpoints and encodings of results, and the Java client's subscriptions. */
package io.fenceline.client.results;
