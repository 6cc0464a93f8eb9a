# A subscription ended while an upstream stream published its version

- **Found by:** a tester (a model), working as a quant researcher.
- **Symptom:** `results get features@1 --latest --follow` exited with 0, and a view kept its first window, while a stream that the cluster had started for a reader kept publishing.
- **Cause:** A subscription looked only for streams that the version's owner had submitted.
- **Fix:** It also continues with a stream that the cluster started, and fails at a gap before one. A version's own run, which `live stop` and other commands use, is unchanged.
- **Test:** `LivePipelineIT.subscriberOfABacktestedVersionFollowsTheStreamThatAReaderStarted`.
- **Cost:** `--follow` of a backtested version no longer ends while another flow keeps it live.
