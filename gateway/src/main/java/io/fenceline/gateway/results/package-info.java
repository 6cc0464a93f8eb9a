/** Downloads, subscriptions and explanations of published windows. */
package io.fenceline.gateway.results;
