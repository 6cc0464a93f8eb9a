/** The HTTP server: dispatch, binding, limits and the OpenAPI document. */
package io.fenceline.gateway.http;
