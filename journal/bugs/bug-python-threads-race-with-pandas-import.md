# Python threads that passed dicts failed while pandas was imported

- **Found by:** a tester, a model.
- **Symptom:** `import_frame` raised `partially initialized module 'pandas'`.
- **Cause:** The client took pandas from `sys.modules` while pyarrow imported it on another thread.
- **Fix:** It imports the module, which waits for that thread.
- **Test:** `test_threads_convert_dicts_while_pandas_is_imported`.
