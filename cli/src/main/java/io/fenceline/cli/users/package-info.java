/** The commands for users and the audit log. */
package io.fenceline.cli.users;
