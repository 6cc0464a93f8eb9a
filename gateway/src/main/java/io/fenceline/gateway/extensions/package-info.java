/** The registries and routes of plug-ins and models. */
package io.fenceline.gateway.extensions;
