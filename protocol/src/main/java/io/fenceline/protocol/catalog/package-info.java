/** The catalog's commands, queries and replies. */
package io.fenceline.protocol.catalog;
