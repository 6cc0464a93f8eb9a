/** The endpoints and records for imports, feeds and Kafka sources, and the Java feed producer. */
package io.fenceline.client.ingest;
