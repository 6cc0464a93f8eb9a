# A writer's schema that Avro accepts stopped a source

- **Found by:** a tester (a model), in a code review.
- **Symptom:** A registered schema with a null default for a string, or a hyphen in its namespace, could not be read.
- **Cause:** The default parser validates names and defaults, which decoding does not use.
- **Fix:** `AvroConverter.parseWriterSchema` turns both checks off, for the registry and for `--avro-schema`.
- **Test:** `AvroRecordTest.readsASchemaWithAnInvalidDefaultOrNamespace`.
- **Cost:** None.
