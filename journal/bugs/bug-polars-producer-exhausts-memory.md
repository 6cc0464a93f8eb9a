# `append_frame` of a large Polars frame allocates until the process dies

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A Polars frame whose strings over 12 bytes total more than 32 MiB, such as `polars.read_csv` of 1.5 million ticks with ISO times (a 61 MiB file).
- **Symptom:** no row is sent, and the process passes 3 GiB within seconds, where the script kills it. It would build one 45 MB batch for each row.
- **Cause:** Arrow's IPC writer repeats all data buffers of a string view for each slice, so halving never shrank a batch.
- **Fix:** `convert_to_table` casts view types to large strings and binaries, for imports too.
- **Test:** `python/tests/test_frames.py`: `test_slice_of_polars_frame_encodes_only_its_rows`.
- **Cost:** One copy of the frame's strings.
