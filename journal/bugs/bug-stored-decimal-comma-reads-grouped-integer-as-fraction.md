# A stored `--decimal-comma` reads a grouped `1,500` as 1.5

Open. Its script is `known-bugs/stored-decimal-comma-reads-grouped-integer-as-fraction`.

- **Found by:** a developer, a model, while fixing [a related bug](bug-grouped-volume-confirms-wrong-number-format.md).
- **Symptom:** A source changes to tabs and to the US format. If no number in the file has a point, `1,500` is stored as 1.5. By the code, a stored `--thousands-separator ,` likewise reads a European `2.000` as 2, as an import without flags does.
- **Cause:** After a change of format, only a number with the stored thousands separator counts as ambiguous.
- **Tried:** Counting `1,500` as ambiguous under `--decimal-comma` refused this file. It also refused a correct file with tabs whose only fraction is `143,295`, which `SecondDeliveryIT` requires to be accepted. Nothing in the two files tells them apart, so a fix must withdraw that promise. The change was undone.
