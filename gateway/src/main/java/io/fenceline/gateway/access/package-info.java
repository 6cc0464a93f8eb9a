/** Users, tokens, permissions on datasets and the audit log. */
package io.fenceline.gateway.access;
