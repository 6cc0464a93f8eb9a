# The CLI's file and I/O errors had no code

- **Found by:** a tester, a model.
- **Symptom:** A missing file gave `error: No such file or directory`, although the manual promises `error: [CODE]`.
- **Cause:** `Main` printed a code only for a `FencelineException`.
- **Fix:** The method that prints an error takes a code. Exit codes are unchanged.
- **Test:** `MainTest.reportsAMistakeOnStderrWithExitCodeTwo`.
