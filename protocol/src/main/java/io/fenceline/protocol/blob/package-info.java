/** The messages of stores, with receipts and verdicts. */
package io.fenceline.protocol.blob;
