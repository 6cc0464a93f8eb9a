# The desk on 1,000 nodes

## Question

The desk's load had [never completed](scale-out.md#the-whole-desk-on-256-vcpus) on 1,000 nodes. With 30 workers on a host of 8 vCPUs, each had a thirtieth of
its memory, compiled the same code, and listed all others. One machine can show what 30 workers cost a host. It cannot show what 1,000 processes cost the
coordinators, how long blocks and results take over real links, or what the loss of a whole host does. Does the load complete if each host uses only the
workers that cover its cores, and where does its time go?

The first trial left a second question: with columns kept on their hosts, do the links still limit the runs?

The third trial left these, which need real links and 1,000 processes. Do minute runs still wait for bars once each partition of keys is computed on the host that keeps it? Does a coordinator's
restart still delay submissions, now that its groups stay where they are under load? Do whole runs reach 180,000 commits a minute beside zombies? And do all checks of values pass?

The fourth trial left two questions for 3 machines. Is a download over a real link held to 40 MB/s by the link, or by the Java client, which handed each TLS record to a new thread? And how long do streams wait when a
leader on another host falls silent? Then, on 1,000 nodes: does a failover become shorter once 960 spares no longer poll for the leader, are segments still downloaded eight times, and do whole runs reach
180,000 commits a minute beside 3,000 leases once the catalog orders a name's submissions?

## The design

An idle JVM does not use its heap. So every worker of a crowded host is sized as if only the active ones existed, and the others are spares of 160 to 190 MB. A host of 8 vCPUs then has one
worker with 8 slots and a heap of about 6 GB. **So 1,000 nodes compute as 32 large workers: 34 of the 960 workers had work.** The other option, small workers that run large flows in parts, was
not built. Each would still compile the same code, which is what made 4 workers a host give 40% of the rate of one.

A rehearsal on 5 hosts ran out of memory. Each new worker was told that it was active before the scheduler had decided, so all 30 ran their warm-up and kept 500 MB.
Every long collection also started a further spare. A spare now replaces only a worker that is lost or has been silent for 2 s.

## The trials

Each had 32 virtual machines of 8 vCPUs and 32 GB with TLS, 3.009 billion minute bars and 1,000 streams. Each machine had a store and 30 workers; 5 had a coordinator and 12 a gateway, which makes
1,009 nodes. Four further machines ran the classes. The network is tunnelled, with a round trip of 2 ms. Processors differ by up to twofold, and so does the steal. **Each row is one run on other machines, and
the work of other areas landed between the rows, so no row shows what one change gained.** No run or stream failed in any of them. Times are seconds.

| trial | build | nodes | seconds | interactive p50; p99 | sweep | risk; minute; large p50 | lag p50; p99 | sent, GB/s | steal: median; worst host |
|---|---|---|---|---|---|---|---|---|---|
| 1a, streams alone, with the three faults of hosts | ad5576c4 | 1,009 | 300 | | | | 0.15; 1.6 | 0.45 | 2%; 40% |
| 1b, after 1a had destroyed a host | the same | 977 | 180 | 0.94; 9.9 | 20, 38 | 4.2; 9.2; 22 | 0.31; 5.5 | 2.6 | 5%; 51% |
| 2 | 5c2c62bb | 1,009 | 150 | 1.20; 5.6 | 7.8, 16 | 3.9; 5.4; 26 | 0.22; 0.69 | 2.4 | 8%; 47% |
| 3, with the three faults of hosts | bd8bfa31 | 1,009 | 600 | 0.73; 2.7 | 6.7 at p50, at most 13 | 3.3; 4.5; 21 | 0.23; 0.87 | 1.8 | 10%; 26% |

Trial 1a was meant to have the whole load, but its batch clients missed their `--start-time`. Leave them a minute to add their users. In trial 2, the interactive client lost 30% of its CPU time.
The lag includes the offset between the machines' clocks, which was not measured; the workers' own mean from the as-of time until the commit was 0.19, 1.01, 0.26 and 0.20 s.

Trial 3 has a lower interactive p99 than the earlier trial on 75 nodes, which had 5.8 s. Its medians are worse: that one had 0.62 s, a lag of 0.10 s and minute runs of 1.8 s.

### What trials 1 and 2 showed

| finding | change |
|---|---|
| A column block waited 1.9 to 4.7 s for its inputs, and took 0.1 s to evaluate. Its owner fetched its input columns from other owners | Each host computes the columns of all keys for itself. In trial 3 that wait was 0.3 to 0.6 s |
| Two hosts had 50% steal. They had 634 of 1,537 logged timeouts of `GetBlocks`, and both had a gateway | Slow hosts own no blocks, get little work and send their clients away. An owner may be as late as it recently was |
| The spares listed the host cache twice a second: 9 of the workers' 51 cores, and 150 MB each | They start no periodic task before their activation |
| A paused worker and its substitute had 8.3 and 6.6 GB, which left their host 1.5 GB | An idle spare returns its heap. `System.gc` freed nothing in trial 2, since it is concurrent here; a full collection left 0.4 to 0.8 GB in trial 3 |
| A restarted coordinator took back the scheduler, and submissions then took 2.5 to 4 s. We took that for 1,000 handshakes | Nodes connect to it beforehand. In trial 3 the slowest run after that transfer took 2.5 s, but the same event in the catalog still gave 3.9 s |
| A sweep used every host, and each fetched five years of bars | A sweep starts on 4 hosts. Its runs' mean wait for inputs fell from 3.2 to 0.6 s, and that for a slot rose from 0.5 to 2.7 s: **hardly a gain** |

## Where the time of trial 3 goes

The limit spreads a run's [CPU floor](where-the-time-goes.md#the-limit) over 256 cores, and its uncached segments, 60 MB a session, over 32 links of 280 MB/s. It adds one pass of the result over one such link,
and 10 round trips. A live window's limit is those round trips. The interactive, risk and sweep results are the sizes that the clients received, or those of that entry.

| class | result, MB | limit, s | p50 | p99 | half of the tasks had ended | 90% | the last | largest parts of the mean path, ms |
|---|---:|---:|---:|---:|---:|---:|---:|---|
| interactive | 14 | 0.07 | 0.73 | 2.7 | 0.32 | 0.39 | 0.39 | download 321, submission 176, staging 136, inputs 93, evaluation 65 |
| sweep | 20 | 0.11 | 6.7 | 12.6 | 3.8 | 4.9 | 6.1 | queue 3,092, inputs 2,204, submission 1,193, download 1,189 |
| risk | 170 | 0.63 | 3.3 | 11.0 | 0.71 | 1.3 | 1.4 | download 2,027, inputs 463, staging 351, evaluation 282 |
| minute | 27 | 0.37 | 4.5 | 12.6 | 3.0 | 3.3 | 3.3 | inputs 2,427, submission 1,166, download 538, evaluation 446 |
| large | 99 | 0.82 | 21 | 41 | 16 | 21 | 21 | inputs 10,042, evaluation 7,928, download 1,408, lost 1,044 |
| live window | | 0.02 | 0.23 | 0.87 | | | | inputs 97, staging 53, commit 25, and 84 for the delivery |

| phase of an interactive run, ms | middle half | slowest 1% |
|---|---:|---:|
| whole wait | 755 | 3,286 |
| computing: evaluation | 63 | 108 |
| sending: download; staging | 293; 119 | 752; 447 |
| on disk: the stores' fsync | 9 in the mean of all | 12 |
| submission | 156 | 1,086 |
| waiting for inputs | 63 | 463 |
| waiting for a core, pauses and lost attempts | 46 in the mean of all | 243 |
| queue, dispatch and commit | 47 in the mean of all | 92 |

| phase of the machines, s | half had finished | 90% | the last | why it was last |
|---|---:|---:|---:|---|
| starting their nodes | 44 | 45 | 47 | a JVM takes about 6 CPU-seconds to start, and all machines are saturated |
| importing, on the 12 with a gateway | 104 | 112 | 119 | equal shares on unequal machines. In trial 1, one that later had 40% steal needed 254 s for minute bars that took the others 73 to 107 |

| over the 600 s | median machine | 90% | greatest |
|---|---:|---:|---:|
| computing, % of the cores | 11.5 | 18.6 | 23.5 |
| in the kernel, mostly for the network | 11.2 | 17.5 | 19.0 |
| waiting for the disk | 0.2 | 1.5 | 1.8 |
| stolen | 9.9 | 20.8 | 26.2 |
| idle | 65.7 | 73.6 | 76.0 |
| sent; received, MB/s | 56; 50 | 75; 67 | 89; 139 |
| disk busy, % of the time | 4.5 | 12.0 | 16.6 |

The workers used 31 cores, the stores 6.8, the coordinators 3.4 and the gateways 2.7. A third of the workers' time was on the carriers of virtual threads, which transfer and encrypt.

**Why the last were last.** The machines mostly wait for transfers that use one connection at a time. An interactive result is downloaded at about 40 MB/s.
The two slowest interactive runs, of 4.0 and 3.9 s, were submitted while a coordinator's groups changed their leader: at its kill, and when the catalog returned to the host that had lost its power. The worst
windows, of 2.3 to 3.4 s, were at those events, at the loss of power and at the destruction of the scheduler's host. Without a fault of a coordinator or host, the lag's p99 over 10 s was still 0.27 to 1.0 s.
A minute run has 2 tasks, and each pulls its bars through one link. The workers downloaded 565 GB of segments for 80 GB of data and the feed, and fetched 412,000 blocks while they computed 34,000 bar blocks.

**Faults and checks.** Besides the desk's faults, a host was cut off for 30 s, the catalog leader's host lost its power, and the scheduler's host was destroyed. The loss of power dropped the
unsynced writes of its coordinator, but not of its store, whose disk was another. All 9 finished checks of values passed: 2 interactive runs, a sweep, a risk run and 5 streams. **The client of the minute
and large runs was still in the reference evaluator after 5 minutes, when the machines were stopped.** The cluster counted no hash mismatch.

## 3,100 leases

Before trial 3, on the new cluster, `--classes live --streams 3100 --warm-up 60 --seconds 62` held 3,100 leases. All programs of two hosts were paused for 25 s. Every window arrived, which is 186,000 a minute with a lag of
0.24 s at p50, 0.64 s at p99 and at most 1.6 s. The shards counted about one commit for each. They rejected 243 stale tokens, and no subscriber saw a gap or a repeat. The two hosts are 6% of the workers that had work; how
many leases they held was not read in time. These leases are streams: `CommitRateBenchmark`, in which each commit is a whole run, was not repeated.

## Trial 4

The machines, load and faults were those of trial 3, with the seed 701 and the build 76020f18. The coordinators also had the wider bursts of 1042e1b0. The steal was 4% on the median machine, against 10%
in trial 3, **so part of each gain is the machines'.** The power was lost at second 290, and the scheduler's host was destroyed at 430. No run or stream failed.

| class | p50; p99, s | trial 3 | half of the tasks had ended; 90%; the last | largest parts of the mean path, ms |
|---|---|---|---|---|
| interactive | 0.58; 2.0 | 0.73; 2.7 | 0.23; 0.29; 0.29 | download 235, submission 126, inputs 88, staging 84, evaluation 68 |
| its slowest 1% | | | | download 958, inputs 581, submission 247, staging 229, evaluation 165 |
| sweep | 8.7; 9.9 | 6.7; 12.6 | 3.8; 4.9; 7.0 | inputs 3,373, queue 2,705, download 1,060, submission 603 |
| risk | 2.5; 7.6 | 3.3; 11.0 | 0.52; 0.96; 1.1 | download 1,491, inputs 367, staging 246, evaluation 230 |
| minute | 3.0; 6.8 | 4.5; 12.6 | 1.7; 1.8; 1.8 | inputs 1,394, submission 852, download 407 |
| large | 15; 24 | 21; 41 | 9.4; 13.7; 13.7 | evaluation 7,501, inputs 4,242, download 1,202 |
| live window | 0.21; 0.71 | 0.23; 0.87 | | inputs 64, staging 56, commit 37, and 90 for the delivery |

- **Leaderships.** `TransferPolicy` kept the groups away from both restarted coordinators, except for those that one of them won in a later election. The killed leader cost a window 2.1 s, the loss of power 1.6 s, and the
  destroyed host 3.2 s. That host then led four of the nine groups instead of two, which is the price of not returning them.
- **Bars.** A minute run's wait for inputs fell from 2.4 to 1.4 s, and is the same for 5 sessions and 20. The workers still downloaded 671 GB of segments and fetched 520,000 blocks while they computed 28,000 bar blocks.
- **Downloads.** A gateway spends 128 of a download's 193 ms writing to its client, and 30 waiting for the stores. So the connection to the client is the limit, and not the cluster's links. The
  interactive clients together received 42 MB/s.
- **Checks.** 11 of 12 passed: 2 interactive runs, a sweep, a risk run, a minute run, a large flow over 30 keys and 5 streams. The reference evaluator did not finish the large run over all keys in 10 minutes on 8 vCPUs. The cluster counted no hash mismatch.

### The commit rate has regressed

`CommitRateBenchmark` ran three times, with a ramp to 3,100 runs a second over a minute. Two hosts were paused for 25 s. No run failed, but each ramp was stopped before its check of values. Its runs hold a few hundred leases at most, and not 3,000.

| change | state of the cluster | commits a minute in the last complete step | runs a second afterwards |
|---|---|---|---|
| none | new | 28,000 | 300 to 750 |
| a burst gets a host for every 50 runs | new coordinators | 33,000 | about 750 |
| and concurrent runs of one definition write `@latest` once | after the desk, with new gateways and one host destroyed | 57,000, with 49 stale tokens rejected | about 1,100 |

**A wrong guess:** that the limit of 4 hosts for a sweep was the cause, because one user submits all runs. The runs' paths showed no queue. The catalog's exceptions showed the cause: every submission
compares and sets the entry of its flow's name, and the busiest name has a tenth of the runs. Twelve gateways managed about 75 such writes a second. A request that loses now stamps the name, which fences abandoned requests, and ends if a
later run of the same definition is already the latest. A blind write was rejected, because it can lose another definition's entry, whose repeat would then move `@latest`.

Thread dumps show the next limit. Most waiting requests of a gateway are at the monitor in `FlowRegistry.registerRuns`, under which each one reloads the name's versions and looks up its version's first run.

## Three machines

Three machines of 8 vCPUs, with TLS and a round trip of 1 ms, compared da1a56b8 with ccec903b.

**Submissions of one name.** `RecordSubmission` replaces the comparison of the entry: the catalog checks the gateway's last cached version, and appends the submission itself. A known definition then needs one command and no lock.
Grouping a gateway's requests was rejected on paper, because each has its own fence. Only new definitions still take turns, for their numbers.
`CommitRateBenchmark --flows 3` finished 124 runs a second before, and 480 afterwards, once each. That is 16 slots held for 33 ms, so a busy worker now gets four tasks of under 10 ms for each slot. That change has no measurement of its own.

**A silent leader.** By its code, each node without a leader asked all 5 coordinators every 20 ms, which is up to 250,000 requests a second during an election on 1,000 nodes. A call to a silent leader waited 1 or 2 s for its timeout.
Active nodes now keep a long poll at each coordinator, and spares retry later. Followers wait 360 ms for a leader on another host instead of 750. One on their own host keeps the longer time, since its death closes the connection.
Each coordinator was paused once under 60 streams. The worst windows took 0.67, 0.92 and 0.54 s before, and under 0.1, 0.40 and 0.40 s afterwards. Spares also no longer lengthen the workers' report interval from 60 ms to 300.

**Downloads: a wrong guess.** Under TLS, the Java client's watchdog starts two threads for each record of 16 KiB, which seemed to explain 40 MB/s. ccec903b reads ahead instead, and was reverted.

| 32 to 38 MB over one link | MB/s, median |
|---|---|
| the Java client, before and with reading ahead, in 3 alternating processes each | 125 to 140 for both |
| curl | about 120 |
| a raw socket: one connection; four; one with a receive buffer of 128 KiB | 166; 285; 88 |

So the link limits one connection. Four connections would gain at most 0.1 s of the largest result on an idle link, and nothing on a busy one. They were not built.

**Segments.** The host cache drops a segment first, and after 15 idle seconds, which suits stores on the same host. With several hosts, the parts of scans now go to the disk cache, and idle blocks stay up to the limit.

**The large run's check.** `first_release` made the reference evaluate 1,800 bars before the first record. It now skips their searches, and looks up each age's rows once. Over 400 keys, that took 24 CPU-seconds instead of 69, with equal values.

## Trial 5

The machines, load and faults were those of trial 4, with the seed 803. The build was e2ee3234 with the tiny tasks of 1f2b6474, and from the second commit test on with the fix of 82458c70. A fifth client machine held the streams of the commit tests, which came first.

### Commits

`CommitRateBenchmark --phases 25=10,125=15,375=15,625=20,780=60` ran on four clients beside 3,100 streams. Two hosts were paused for 25 s. The first attempt **collapsed**: [wait reasons stopped the scheduler](bugs/bug-wait-reasons-stop-scheduler.md).

| attempt | commits a minute | whole runs a minute among them | lag p50; p99 | failed runs |
|---|---|---|---|---|
| first, at 1,500 runs a second | 254,000 | 63,000 | 0.25; 0.6 to 0.7 | 0 so far |
| first, from about 2,500 | | none for over 80 s | 332 streams stopped | some |
| second, from 90 to 142 s after its start, with the pause | 273,000 | 90,000 | up to 4.4; 18 | 0 of 268,200 |
| second, the last 20 s, as the streams stopped | | about 130,000 | | |
| after the desk, on 977 nodes, without streams or pauses: the step of 3,100 a second; its last minute | 100,000; 117,000 | all | | 0 of 209,700 |

The workers held 3,247 and 3,590 leases at the two ends of the second attempt's interval, and the paused ones had 185 before the pause, which is 5.7%. The shards rejected 395 stale tokens in that interval, no subscriber saw a gap, and 400 sampled runs equalled the reference in each of the last two attempts.
So the target holds for all commits, but **whole runs reach only 50 to 70% of it**, and they delay the streams. The limit was not found. The scheduler's thread was 52 to 67% busy, and the coordinators' hosts had 20 to 30% idle. In the last attempt's thread dumps,
most requests waited for their runs, and the others for the catalog. In the second, a live window's staging took 154 ms instead of 60.

### The desk

The median machine's steal was 10%, and that of the interactive clients' machine 26%, against about 2% in trial 4. **The times therefore do not show what the changes gained.** No run or stream failed, and all 12 checks passed within 5 minutes.

| class | p50; p99, s | trial 4 | half of the tasks had ended; 90%; the last | largest parts of the mean path, ms |
|---|---|---|---|---|
| interactive | 0.92; 3.3 | 0.58; 2.0 | 0.26; 0.33; 0.33 | download 591, submission 161, staging 96, inputs 78, evaluation 76 |
| its slowest 1% | | | | download 2,371, submission 504, inputs 479, staging 287 |
| sweep | 7.1; 12.8 | 8.7; 9.9 | 3.9; 4.4; 4.9 | inputs 2,772, download 2,629, queue 1,718, submission 1,072 |
| risk | 3.3; 10.9 | 2.5; 7.6 | 0.68; 1.4; 1.6 | download 2,005, inputs 495, staging 321 |
| minute | 4.5; 15.3 | 3.0; 6.8 | 3.3; 3.6; 3.6 | inputs 3,073, submission 1,084, download 435 |
| large | 18; 30 | 15; 24 | 12.0; 17.5; 17.5 | evaluation 8,048, inputs 5,820, download 1,359 |
| live window | 0.23; 0.90 | 0.21; 0.71 | | inputs 100, staging 60, commit 30 |

- **Failovers.** The worst windows took 2.1 s at the leader's kill, 1.0 s at the loss of power and 1.7 s at the host's destruction, against 2.1, 1.6 and 3.2. At the kill, which a store shares, that second's p99 was 0.79 s. Until the destruction, the terms
  rose only at those faults, so the shorter timeout caused no election under this steal.
- **Bytes.** The workers downloaded 350 GB of segments instead of 671, and fetched 569,000 blocks instead of 520,000. But the hosts still sent 57 MB/s each. The disks were 89% full, so the disk caches ended with 7 GB in all, and had 94 GB at the start.
- **Not explained.** A minute run waited twice as long for its inputs. The first windows took 25 s at p50 instead of 1.0; these streams followed two earlier feeds and their gaps. The worst window, of 3.7 s, and three of the slowest six runs came as a paused worker resumed.

## What trial 5 left

1. **Whole runs.** Find what holds them to 2,000 a second, and keep their small writes from delaying the streams' staging.
2. **Downloads** are half of an interactive run. Key codes as a bitmap and the stored 7-byte floats would send about a quarter less. All 300 analysts share one machine's link here.
3. **A minute run's submission** takes about 1 s, and its inputs 1.4 to 3 s. Neither was traced. Repeat the trial with larger disks, to see what the disk cache gains or costs.
4. **Blocks between hosts.** Find out which flows fetch 20 blocks for each bar block that is computed.
5. A run over the whole history and the staged bytes were last measured on 75 nodes.

[Performance](../docs/performance.md#scale) has the commands. `sample_host.py` ran on each machine, and `summarize_hosts.py` gave the tables of machines.

## Trial 6

### Question

No trial has had a store that loses its unsynced writes under the desk's load on 1,000 nodes, and the fixes of 0.7.0 have not run at that size. One machine cannot show what the shorter [submission path](submission-path.md) gains over real links, nor
whether 5 coordinators on their own hosts now finish 180,000 whole runs a minute beside 3,000 leases. The smallest cluster that holds 3 billion records in three copies and 1,000 processes is that of trial 5.

### The desk

The build was aaa25717, with the seed 841, 90 s of warm-up and 300 s of load. Five machines ran the classes. The 1,009 nodes started in 40 to 52 s, and 3.009 billion minute bars were imported in 135 s. The median machine's steal was 10%, the greatest 55%, and that of the interactive clients' machine 2%.

Besides the desk's faults, one host lost its power at second 239, with the unsynced writes of both its coordinator and its store. That disk holds only 8 GB. So its store was wiped before the warm-up, and joined empty 30 s before the loss, while it received repairs and new writes.
The wipe added repair traffic to the trial. No run or stream failed.

| class | limit, s | p50; p99 | trial 5 | half of the tasks had ended; 90%; the last | largest parts of the mean path, ms |
|---|---|---|---|---|---|
| interactive | 0.07 | 0.65; 3.4 | 0.92; 3.3 | 0.26; 0.33; 0.33 | download 340, staging 123, submission 117, evaluation 70, inputs 60 |
| its slowest 1% | | | | | download 2,911, submission 385, reply 191, staging 181, lost 175 |
| the same until publication | | 0.40; 1.5 | 0.39; 2.0 | | |
| sweep | 0.11 | 17; 17 | 7.1; 12.8 | 9.4; 10.4; 10.8 | inputs 10,215, download 4,140, submission 1,522 |
| risk | 0.63 | 3.0; 7.3 | 3.3; 10.9 | 0.62; 1.05; 1.17 | download 1,943, staging 374, inputs 252, evaluation 225 |
| minute | 0.37 | 3.6; 11.7 | 4.5; 15.3 | 2.6; 2.7; 2.7 | inputs 2,208, download 618, submission 499 |
| large | 0.82 | 16; 32 | 18; 30 | 10.3; 16.2; 16.2 | evaluation 7,378, inputs 5,922, download 1,447, cores 1,157 |
| live window | 0.02 | 0.20; 0.83 | 0.23; 0.90 | | inputs 121, staging 55, commit 22, queue 21 |

| over the 300 s | median machine | 90% | greatest |
|---|---:|---:|---:|
| computing, % of the cores | 11.9 | 19.5 | 21.3 |
| in the kernel, mostly for the network | 11.0 | 15.6 | 17.9 |
| waiting for the disk | 0.2 | 1.6 | 1.9 |
| stolen | 10.3 | 23.1 | 55.3 |
| idle | 64.0 | 78.1 | 82.1 |
| sent; received, MB/s | 52; 45 | 70; 81 | 91; 116 |

The workers used 33 cores, the stores 6.9, the coordinators 3.5 and the gateways 2.9. The number of workers that had work was not read; each host activates one of its 30.

**Why the last were last.** Two thirds of the slowest 1%'s wait is the download, and the three slowest runs spent 4.0 to 5.4 s in it. It passes a store, a gateway and the clients' link, and no trace says which of them was slow. Submissions gained as
[predicted](submission-path.md): 117 ms instead of 161, and 499 instead of 1,084 for a minute run. Sweeps waited four times as long for their inputs, which was not traced.

**Faults.** In the 20 s around the loss of power, the worst window took 0.71 s. The worst of the whole trial took 9.6 s, just after the empty store had joined; it was not traced. Others took 3.1 s after the scheduler's leader was killed, and 2.9 s in the burst.

**Checks: 11 of 12 passed, within 2 minutes.** One interactive run differed from the reference by 4 in a million. Its flow ranks a mean of ranks, and such means are often equal but for rounding. The difference repeats exactly on one machine without faults, at e7443157.
The means themselves agree, and so does the whole flow once they are rounded to nine digits. So the two evaluators break those ties differently, and the check is too strict for such flows. The run's 252 windows also passed `results verify`.

### Commits

`CommitRateBenchmark --phases 25=10,125=15,375=15,625=20,780=80` ran on four clients beside 3,100 streams, after the desk, when the disks were 85% full. Two hosts were paused for 25 s. **Both attempts were worse than trial 5.** No run had failed when they were stopped, which was before their checks of values.

| attempt | coordinators | all commits a minute, in the steps from 125 | whole runs a minute | lag p50; greatest | slowest acknowledgement of the feed |
|---|---|---|---|---|---|
| first | 5; the catalog's leader had 53% of steal | 201,000 to 241,000 | about 20,000 in the step of 375; 96,000 once the streams and that coordinator had stopped | 3.2; 51 s | 80 s |
| second | 4, with 4 to 13% of steal | 231,000 to 327,000 | 82,000 in the best minute, in which the streams were stalled | 13 s; 11% of the windows had not arrived 60 s after the load | 120 s |

In the first attempt, four of five checks of streams passed. The fifth's batch run was [refused](bugs/bug-later-records-refuse-published-definition.md), which has since been fixed. The second was stopped before its checks.

**What stands in the way.** The scheduler is no longer the limit: a run waited 4 to 38 ms in its queue. It spent 390 to 1,150 ms in its submission and up to 530 in staging, although a store's write took 4 ms.

- In two gateways' thread dumps, 739 and 1,569 requests waited for the refresh of the users' tokens, and most others for another read of the catalog. One lock serializes those reads, the heartbeats of 1,000 nodes and the log's entries, and reads run on the thread that receives a follower's reply.
  Twelve dumps of the leader showed no dominant holder of that lock. Its host was 25% idle.
- Staging waits for three stores, and a tenth of the hosts had over a third of their CPU time stolen. Nothing steers a write away from a slow host.
- A feed's batch took 0.7 to 1.1 s instead of 0.1, mostly in staging and in reads of the catalog, so [the feed fell behind](bugs/bug-small-runs-starve-feed.md).

Whether the machines, the full disks or a change since trial 5 made it worse is not known. The next trial should run these builds in turn on a new cluster, with a profiler on the catalog's leader.
