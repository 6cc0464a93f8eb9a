# The scripts of open bugs failed CI where the default Java was older

- **Found by:** CI.
- **Symptom:** `discarded-plugin-call-fails-run` ended with a script error, although it had shown its bug on the development machine.
- **Cause:** It ran the `javac` on the `PATH`, which was release 17 in CI and cannot read the project's classes. `known-bugs/run.py` failed on every outcome but the expected one.
- **Fix:** Scripts take their JDK tools from the project's own selection. `run.py` reports every outcome within a time limit, and fails only for a script that cannot start.
- **Test:** The script itself, with Java 17 on the `PATH` and no `JAVA_HOME`.
- **Cost:** A fixed bug's script no longer fails CI, so someone must read the report.
