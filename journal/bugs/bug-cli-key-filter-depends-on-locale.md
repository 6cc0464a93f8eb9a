# Without a UTF-8 locale, a non-ASCII `--key` silently selects no rows

- **Found by:** the clients tester, a model
- **Trigger:** plain use with `LANG` unset or `C`, as under cron or in a container: `results get RUN --key NESTLÉ`. `dataset history` does the same.
- **Symptom:** only the header, exit 0 and no warning.
- **Cause:** The JVM decodes arguments in the locale's charset, and replaces the bytes that it cannot decode.
- **Fix:** `bin/fenceline` replaces the C locale with `C.UTF-8`, and the command refuses an argument with a replacement character.
- **Test:** `MainTest.refusesArgumentThatTheLocaleCouldNotDecode`.
- **Cost:** An argument cannot contain U+FFFD.
