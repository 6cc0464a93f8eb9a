/** The endpoints and records for plug-ins and models. */
package io.fenceline.client.extensions;
