# Corrections of a joined record multiply rows and end the workers

Open.

- **Found by:** a developer, a model.
- **Symptom:** An `asof` of 2 million trades against a rate with 7 corrections ended both workers, with heaps of 950 MB. Release 0.4.0 does the same.
- **Cause:** Each correction adds a version of every joined row, which no estimate counts.
- **Attempt:** A limit on those rows is not included. It refused a join that 0.4.0 computes, and eight concurrent smaller runs still ended the workers.
- **Test:** `known-bugs/corrected-join-multiplies-rows-and-kills-workers/repro.py`.
