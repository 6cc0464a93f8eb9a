/** The compact encoding of records. */
package io.fenceline.transport.codec;
