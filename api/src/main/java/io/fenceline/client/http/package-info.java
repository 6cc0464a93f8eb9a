/** How an endpoint is declared, and how the Java client calls one over HTTP. */
package io.fenceline.client.http;
