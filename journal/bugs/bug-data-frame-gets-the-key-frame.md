# A data frame got the key `frame`

- **Found by:** a tester, a model.
- **Symptom:** Under a stored `--key-from-filename`, all rows of `import_frame` formed one instrument.
- **Cause:** The Python client names a frame `frame` for error messages, and the gateway took that for a file name.
- **Fix:** The gateway treats an Arrow body of that name as unnamed, which also protects earlier clients.
- **Test:** `test_refuses_a_frame_if_the_specification_takes_keys_from_file_names`.
- **Cost:** None.
