/** Writes tables in each download format. */
package io.fenceline.gateway.table;
