/** The endpoints and records for users, quotas and the audit log. */
package io.fenceline.client.users;
