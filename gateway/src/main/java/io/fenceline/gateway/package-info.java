/** Assembles the gateway role. */
package io.fenceline.gateway;
