# A note counts revisions as late records

Open. The script is `known-bugs/note-counts-revisions-as-late-records`.

- **Found by:** a tester, a model.
- **Symptom:** All records are timely, and a later import revises each within its bar. The run notes that about 50% were known too late. Its results are right.
- **Cause:** That of [the false refusal](bug-revisions-count-as-missed-delay.md). The check of the default delay uses the same samples.
- **Left to try:** The lookup that confirms the refusal. It reads every segment of the range, so each noted submission over a new range would pay for it.
