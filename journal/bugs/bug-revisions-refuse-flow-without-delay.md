# Revisions of timely records refuse a flow without a delay

Open. Its script is `known-bugs/revisions-refuse-flow-without-delay`. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** All first releases are known at their bar's end, and later imports revise each twice within a bar. A flow without `delay` is refused with "Most records of 'prices' become known after their own bar has ended". It runs if the same rows are one import. The error offers `delay 0s` as a remedy.
- **Cause:** By the tester's reading, 33d8259c omits revisions only in `DelayChecker.describeShortDelay`, and not in `describeMissingDelay`. The bug is older than that commit.
