# Outages that end by themselves

## Streams after a long outage

After 75 s without a quorum, workers or stores, every live run had failed at its recovery deadline, and stayed failed.

| option | outcome |
|---|---|
| Fail the run, and let the scheduler retry it | Not built: every subscriber and every `runs wait` would end with an error |
| Classify the cause, and resume only after the cluster's faults | Not built: a lost lease does not say whether the cluster or the flow caused it |
| Mark the task failed, keep the run, and carry its counts of errors and lost leases over | Chosen. A flow that causes them still reaches their limits |

With two of three coordinators, both workers or all stores paused for 75 s, a stream of 100 keys had caught up 0.4,
0.5 and 0.7 s after they resumed (one run each).

## One broken link

With the link between two of five hosts cut, subscribers got no window for as long as the cut lasted. A client looked
for a group's leader by asking each coordinator whether it led. A node that could not reach the leader therefore
found none, although four coordinators knew it. Its worker could still report to the scheduler, so nothing moved.

| option | outcome |
|---|---|
| Move the stream to another worker | Not built: it does nothing for a gateway or a store that is cut off |
| Move the leader | Not built: with two broken links there may be no good one |
| Relay every kind of request | Not built: blobs and blocks already have other copies |
| Relay requests to a leader through a coordinator that reaches it | Chosen |

Five coordinators, stores and workers and two gateways ran the fault trial's load behind its proxies. In three cuts of
20 s, between different pairs of hosts, the longest gap of four subscriptions was 1.6, 1.3 and 1.0 s, where one
of them has windows of 1 s. The history had no violation.

## Two tests that were wrong

The recovery check started at the logged end of a lease, which needs a quorum, so it measured 0 s for a failure that
came 68 s late. It now starts 10 s after the last renewal, and allows only the time without a quorum on top of the
60 s. That time counts from the renewal, because a lease's clock stops while no coordinator runs. The earlier rule stays
as a second limit, since it is the stricter one when an outage ends well before the deadline.

`RaftDamageTest` assumed that a snapshot had been written. I took that for a race and made it wait, and it then waited in vain for a
minute. JRaft can skip a request for a snapshot, and the coordinator counted the request, so it did not ask again until as many
further commands had been applied. It now counts the snapshots that start.
