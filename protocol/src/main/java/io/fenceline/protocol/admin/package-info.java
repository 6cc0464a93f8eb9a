/** The messages that administer the coordinators. */
package io.fenceline.protocol.admin;
