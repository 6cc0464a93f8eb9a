/** The routes that drain, remove and check nodes. */
package io.fenceline.gateway.admin;
