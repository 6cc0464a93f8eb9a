# A new cluster could take the port of another cluster's stopped node

- **Found by:** CI. Python's `test_live` once restarted a killed gateway beside other suites' clusters, and its port was in use.
- **Symptom:** The gateway exited at its start. The port's holder was not recorded, so the cause is inferred.
- **Cause:** [The UDP reservation](bug-port-of-node-is-taken.md) of a port ended when `cluster up` exited. From then on, another launcher saw the port as free whenever its node was down.
- **Fix:** Each coordinator holds the reservations of all loopback ports that `topology.json` has at its start.
- **Test:** `LauncherIT.coordinatorReservesThePortOfANodeThatIsDown`.
- **Cost:** A socket for each port in each coordinator of a local cluster. A node that is added later is covered from a coordinator's next start, and a stopped cluster reserves nothing.
