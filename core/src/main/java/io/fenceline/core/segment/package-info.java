/** The format of stored records. */
package io.fenceline.core.segment;
