/** The requests that workers serve to other roles. */
package io.fenceline.protocol.worker;
