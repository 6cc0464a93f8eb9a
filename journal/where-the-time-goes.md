# Where the main job's time goes

Each section is the whole desk on one machine with 32 vCPUs and 128 GiB, after a large change:
`DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --no-check`, with its faults. [Scale-out](scale-out.md) has the trials on
separate machines.

## The limit

These are estimates from measured rates: 1,500 MB/s of direct writes, 0.36 ms for a megabyte over loopback, 0.59 ms for its
SHA-256, and the CPU floors of release 0.5.0's profile, which count each input byte once and the arithmetic in its released
order. A run's limit is its CPU floor over 32 cores, plus three copies of its result on the one disk, plus one hashed
download, plus four syncs of an assumed 1 ms in series: submission, grant, staging and commit.

| class | CPU floor, core-s | result, MB | limit, s | target, s |
|---|---:|---:|---:|---:|
| interactive, mean | 0.05 | 11 | 0.04 | 0.15 at p50 |
| interactive, largest | 0.14 | 30 | 0.10 | 0.75 at p99 |
| sweep of 200 | 4 | 20 | 0.19 | 8 |
| risk, mean | 0.68 | 160 | 0.50 | 4 for the slowest |
| minute, mean | 0.23 | 27 | 0.09 | 3 for the slowest |
| large, mean | 3.7 | 99 | 0.41 | 20 for the slowest |

A run that loses its worker also waits about 0.3 s for the failure's detection. Together, the batch classes need 0.6 vCPUs
and a sixth of the disk, so at the limit they would rarely wait for each other.

**The disk's rate in that table was a wrong guess.** Three direct writers with an `fdatasync` after each MiB got about 2,500 MB/s for the
first 8 GB, and then 380 to 550 MB/s for 10 to 20 s, in two trials of 50 s. Overwrites were at times as slow, so the cause is probably the host's
writeback. In the fast mode, larger pieces gained 50 to 75%, and preallocation nothing. In the slow mode the largest interactive run's
limit is 0.22 s, a mean risk run's 1.1 s, and the desk's 350 MB/s use 70% of the disk.

## 90ce4238: before the staged executor

Seeds 301, 302 and 303 ran in that order on a new machine, with a steal of 0.6%, 0% and 0%. No run failed. Times are
seconds, and paths milliseconds. Each cell has seeds 301 and 302; the details of seed 303 were not kept.

| class | p50 | slowest | limit | half of the tasks had ended | 90% | the last | largest parts of the mean path, seed 302 |
|---|---|---|---:|---|---|---|---|
| interactive | 0.39; 0.23 | 2.97; 1.37 | 0.04 | 0.41; 0.16 | 0.46; 0.21 | 0.46; 0.21 | evaluation 65, cores 47, download 42, submission 27, fsync 19, inputs 19 |
| sweep | one only | 42.6; 8.8 | 0.19 | 12.6; 5.0 | 41.6; 8.1 | 42.0; 8.5 | queue 7,753, throttle 480, submission 309 |
| risk | 2.6; 1.8 | 18.5; 13.7 | 0.50 | 4.8; 3.8 | 7.4; 4.7 | 7.7; 4.7 | throttle 2,647, evaluation 1,074, queue 349, cores 336, download 315 |
| minute | 0.89; 0.66 | 10.4; 5.7 | 0.09 | 1.5; 0.52 | 1.7; 0.81 | 1.8; 0.82 | throttle 266, lost 179, inputs 128, submission 100, cores 79, evaluation 77 |
| large | 41; 13 | 58; 17 | 0.41 | 21.6; 9.7 | 38.1; 11.7 | 38.1; 11.7 | evaluation 6,044, memory 1,910, throttle 1,771, cores 896, pause 555 |

The tasks' times are means over a class's runs, from the submission. The interactive p99 was 2.20, 1.06 and 1.15 s, and 1.89 s pooled.

| phase of an interactive run | middle half, seeds 301; 302; 303 | slowest 1% |
|---|---|---|
| whole wait | 418; 235; 253 | 2,586; 1,218; 1,180 |
| computing: evaluation | 72; 55; 57 | 555; 223; 332 |
| sending: download | 55; 40; 45 | 154; 80; 73 |
| on disk: the stores' fsync | 45; 13; 11 | 487; 118; 100 |
| waiting for a core | 69; 36; 38 | 99; 36; 225 |
| waiting for the coordinators: queue and dispatch | 69; 23; 19 | 872; 275; 183 |
| commit | 19; under 8; under 8 | 90; 222; 43 |
| submission | 32; 28; 29 | 32; 34; 28 |
| waiting for inputs | 28; 17; 24 | 113; 22; 37 |
| pauses, and attempts lost to faults | 14; under 8; 10 | 52; 189; 145 |

| seed | user | kernel | waiting for the disk | idle | disk busy | written, MB/s | sent, MB/s | cores of workers; stores; gateways; coordinators |
|---|---|---|---|---|---|---|---|---|
| 301 | 68% | 11% | 5% | 16% | 66% | 415 | 772 | 18.0; 2.5; 1.8; 1.8 |
| 302 | 55% | 7% | 2% | 35% | 41% | 365 | 659 | 14.0; 2.1; 1.5; 1.5 |
| 303 | 58% | 7% | 2% | 33% | 43% | 368 | 683 | 14.7; 2.1; 1.6; 1.5 |

**Why the last were last.**

- Long runs have hardly any tail: their last task ends within 0.5 s of the 90th percentile. They wait. A sweep spends 88 to 97% of
  its time in the queue and a risk run up to half throttled, although a third of the machine is idle in seeds 302 and 303.
- In seed 302, three of the four slowest interactive runs were due within one second, at 38 s, and waited for commits and
  dispatch. That is one stall of a shard or the disk, and not more work.
- In seed 301, the four slowest were due in the first 3.4 s, before any fault, and waited for fsync, dispatch and the queue.
  The first trial on a new machine has been the worst each time. It uses 20% more CPU time, and its disk is busy 60%
  longer for 13% more bytes. A probe on such a machine took 1.4 ms to touch a new megabyte, against 0.05 for a reused one.
- The slowest runs also evaluate 4 to 8 times as long as the typical one.

**What follows.** A typical run takes 6 times its limit and the slowest 1% take 12 to 26 times theirs. The nodes use
19 to 24 cores, of which the live load needs 3, against a batch floor of 0.6. So each run must get less to do: the staged executor, one warm-up and the result path. Long runs wait
beside idle cores, which is a fault of the host's budget. The interactive tail needs the stalls removed.

## Between the two tables

Each row has the seeds 301 to 303 on its own new machine, and several changes, so it cannot say what one of them gained.

| commit | added | interactive p99 | sweep | slowest large | workers' cores | `fsync` of the slowest 5%, ms |
|---|---|---|---|---|---|---|
| f480e50e | stages, task threads, shared memory, prefaulted heaps | 1.50; 0.92; 1.18 | 11; 7.9; 12 | 60; 20; 30 | 17.4; 14.5; 15.6 | 472; 323; 238 |
| c4f3b6e1 | idle cores for long runs, large runs by rows again | 1.09; 0.96; 0.99 | 4.7; 4.5; 7.3 | 10; 16; 15 | 12.8; 12.3; 12.7 | 319; 235; 250 |
| bd8bfa31, with a steal of 10%, 7% and 0% | urgency by result size | 2.99; 2.23; 1.31 | 34; 16; 6.8 | unread; 58; 16 | 17.5; 17.9; 12.5 | 504; 786; 408 |

## 1815cbec: after the staged executor and the disk's order

Seeds 401, 402 and 403 ran on a new machine, with at most 0.1% of steal. No run failed. The cells have seeds 401 and 402.

| class | p50 | slowest | limit | half of the tasks had ended | 90% | the last | largest parts of the mean path, seed 402 |
|---|---|---|---:|---|---|---|---|
| interactive | 0.23; 0.25 | 0.88; 1.76 | 0.04 | 0.20; 0.24 | 0.21; 0.25 | 0.21; 0.25 | evaluation 64, fsync 51, dispatch 38, queue 33, download 31, cores 29 |
| sweep | one only | 7.0; 7.8 | 0.19 | 4.6; 5.8 | 6.4; 7.3 | 6.7; 7.5 | queue 6,473, submission 938 |
| risk | 1.2; 3.0 | 8.3; 10.3 | 0.50 | 1.7; 2.8 | 2.3; 3.8 | 2.3; 4.1 | fsync 1,914, evaluation 702, download 382, memory 322, queue 298 |
| minute | 0.89; 0.80 | 9.3; 8.1 | 0.09 | 1.4; 1.1 | 1.5; 1.2 | 1.5; 1.2 | evaluation 343, memory 307, fsync 160, cores 89, inputs 86 |
| large | 11; 13 | 14; 14 | 0.41 | 8.1; 9.9 | 11.0; 12.2 | 11.0; 12.2 | evaluation 7,084, memory 1,871, fsync 978, inputs 775 |

| phase of an interactive run | middle half, seeds 401; 402; 403 | slowest 1% |
|---|---|---|
| whole wait | 246; 261; 171 | 843; 1,632; 1,074 |
| computing: evaluation | 63; 65; 58 | 78; 148; 103 |
| sending: download | 32; 34; 27 | 92; 45; 58 |
| on disk: the stores' fsync | 21; 24; 9 | 371; 650; 467 |
| waiting for a core | 24; 32; 17 | 27; 149; 6 |
| waiting for the coordinators: queue and dispatch | 30; 33; 12 | 127; 250; 218 |
| commit | 10; 15; under 6 | 68; 217; 144 |
| submission | 23; 26; 21 | 22; 18; 16 |
| waiting for inputs | 20; 13; 8 | 37; 85; 43 |

The host spent 44 to 51% of its time in user code, 5% in the kernel and 2 to 4% waiting for the disk, and was idle for 40 to 49%. The
disk was busy for 33 to 51% of the time with 353 to 361 MB/s, and the links carried 143 to 158 MB/s.

**Why the last were last, and what stands in the way.**

1. **The disk.** Two thirds of the slowest 1%'s wait is `fsync`, or phases that include a sync of the coordinators' log. Three copies
   share one disk here, so only fewer bytes or fewer syncs in series can help. A short run has four: submission, grant, staging and commit.
2. **Memory.** Both slowest minute runs and one slowest risk run waited 5.3 to 6.6 s for a worker's memory, at 40 to 44 s, when the killed
   worker returns and another is paused. Placement does not avoid that wait. Without it they would have taken about 3 s.
3. **Live lag did not improve.** Its p99 is 0.6 to 1.2 s against 0.3 to 1.3 s at first, and a window's `fsync` and `commit` take 39 to 103 ms
   against 36 to 116. The recovery after the burst took 12 s in each trial, against 2 to 9 s at first. Its cause was not traced.
4. **CPU time** fell from 19 to 24 cores to 15 to 17. A typical run's evaluation is no faster, because [stages do not help daily flows](staged-executor.md).
5. **The value checks** of a whole trial at c93eab68 were still running after 4 minutes, so no trial on one machine has completed them.

## a102e41e: after early starts and the disk's window

The trials alternated with 4915e45d, whose product is 1815cbec, on one new machine with the seeds 611 to 613. The old commit ran first. Its first trial had a steal of 21% and
collapsed, so only the other two pairs compare. All other trials had 0.4 to 0.6%. The limits are those of the first table, and the tasks' ends were not kept.

| seconds | 4915e45d | a102e41e |
|---|---|---|
| interactive p50, against a limit of 0.04 | 13.7; 0.24; 0.23 | 0.20; 0.19; 0.19 |
| interactive p99, against 0.10 | 57; 2.28; 1.61 | 1.01; 0.74; 1.07 |
| sweep | unread; 3.6; 7.3 | 8.6; 3.7; 7.5 |
| slowest risk run | unread; 13.7; 12.3 | 4.6; 10.5; 5.5 |
| slowest minute run | unread; 2.2; 11.3 | 2.4; 2.6; 2.7 |
| slowest large run | unread; 17; 22 | 20; 14; 20 |
| lag p99 | 26; 0.67; 0.78 | 0.27; 0.41; 0.19 |
| recovery | 25; 12.7; 11.3 | 5.3; 4.4; 9.3 |
| feed acknowledgement | 1.5; 1.2; 0.87 | 0.37; 0.47; 0.41 |
| first window | 64; 4.2; 6.4 | 15; 9.0; 8.8 |
| workers' memory, GB | 53; 47; 48 | 49; 49; 50 |
| failed or unread, of 414 | 50; 0; 0 | 0; 0; 0 |

| phase of an interactive run at a102e41e, ms | middle half | slowest 5% | slowest 5% at 4915e45d, seeds 612; 613 |
|---|---|---|---|
| whole wait | 208; 201; 208 | 759; 643; 841 | 1,912; 1,457 |
| computing: evaluation | 68; 70; 72 | 216; 170; 249 | 184; 184 |
| sending: download | 31; 31; 35 | 78; 58; 78 | 65; 57 |
| on disk: the stores' fsync | 15; 13; 14 | 226; 65; 139 | 869; 423 |
| waiting for a core | 32; 29; 33 | 96; 171; 200 | 150; 63 |
| queue, dispatch and commit | each at most 8 | each at most 50 | 548; 567 in sum |
| submission | 25; 25; 23 | 23; 30; 26 | not among the largest |

The host spent 48 to 52% of its time in user code, 5% in the kernel and 2% waiting for the disk, and was idle for 40 to 44%.

**Why the last were last, and what stands in the way.** The coordinators' syncs have left the tail, and `fsync` is a third or less of what it was. The slowest runs now evaluate three times as long as a typical
one, and wait for cores in a host that is idle on average. A typical run is 5 times its limit, and its evaluation is no faster. First windows and the workers' memory became
worse in both comparable pairs, which was not traced. The value checks of seed 613 were stopped after about 3 minutes.

One change that is not in the product is kept as a patch: [sliding moments](patches/sliding.patch), which gained 1.7 times where a change of bits needs 3.

**The value checks.** One more trial of the same product (da1a56b8, seed 700, the first on its machine, 0.2% of steal) passed all 12 checks, which took 9 minutes. Its interactive p50 and p99 were 0.18 and 1.17 s,
and its first windows took 23 s. The slowest 1% spent 644 of 1,233 ms in evaluation, 187 waiting for cores and 145 in pauses. A run had 1.4 tasks on average.

**CPU time.** One pair of `DeskCostBenchmark --sharing steady --minute-sessions 47` on 16 otherwise unused vCPUs gave these core-seconds for 0.5.0 and da1a56b8: interactive 1.31 and 0.89, sweep member 0.47 and 0.41,
risk 10.1 and 6.2, minute 6.6 and 3.1, large 25.5 and 22.1. An earlier pair, with 8 and 16% of steal, had suggested that the first two had become slower.

## 008790f9: after the host's count of cores

The trials alternated with da1a56b8 on one new machine, with the seeds 701 to 703. The old commit ran first. Its first trial had a steal of 45% and collapsed, with 261 of 414 submissions failed or unread, so only the
other two pairs compare. That order also spared the new commit the first trial on a new machine, which has always been the worst. All other trials had at most 0.1% of steal in their measured seconds, but the
vCPUs of the new commit's first trial waited 412 s for the host at other times.

| seconds | da1a56b8, seeds 702; 703 | 008790f9, seeds 701; 702; 703 |
|---|---|---|
| interactive p50, against a limit of 0.04 | 0.19; 0.21 | 0.20; 0.15; 0.18 |
| interactive p99, against 0.10 | 0.62; 0.73 | 1.33; 0.59; 0.51 |
| sweep, against 0.19 | 6.9; 8.3 | 12.1; 3.9; 6.8 |
| slowest risk run, against 0.50 | 3.0; 5.3 | 4.4; 2.3; 7.2 |
| slowest minute run, against 0.09 | 2.3; 1.4 | 2.0; 3.2; 1.6 |
| slowest large run, against 0.41 | 11.5; 14.0 | 19.1; 9.1; 13.5 |
| lag p99 | 0.19; 0.43 | 0.28; 0.35; 0.18 |
| recovery | 0; 2.5 | 6.5; 0; 12.4 |
| feed acknowledgement | 0.31; 0.46 | 1.13; 0.33; 0.35 |
| first window | 13.6; 1.3 | 1.2; 5.2; 0.97 |
| workers' memory, GB | 51; 48 | 41; 39; 41 |

The five slowest of the new commit's 450 interactive runs took 1.42, 1.33, 1.02, 0.80 and 0.67 s, so the pooled p99 is 0.67 s, and one more slow run would have made it 0.80. The old commit also met 0.75 s in both
comparable trials, so a part of the gain over the previous table's 0.86 s comes from the seeds and the machine.

| phase of an interactive run at 008790f9, ms | middle half | slowest 5% | slowest 5% at da1a56b8 |
|---|---|---|---|
| whole wait | 211; 162; 180 | 882; 459; 469 | 581; 634 |
| computing: evaluation | 74; 63; 69 | 117; 98; 140 | 156; 167 |
| sending: download | 30; 27; 29 | 49; 63; 61 | 60; 80 |
| on disk: the stores' fsync | 14; 6; 8 | 433; 143; 60 | under 46; 147 |
| waiting for a core | 32; 17; 22 | 42; 54; 70 | 122; 119 |
| submission | 26; 22; 24 | under 42; 20; 27 | 53; 29 |

| mean seconds until tasks had ended, seed 703 | half | 90% | the last |
|---|---|---|---|
| interactive | 0.13 | 0.14 | 0.14 |
| sweep | 5.9 | 6.0 | 6.0 |
| risk | 0.80 | 1.6 | 1.6 |
| minute | 0.47 | 0.49 | 0.49 |
| large | 10.0 | 11.6 | 11.6 |

The host spent 41 to 51% of its time in user code, 5% in the kernel and 1 to 2% waiting for the disk, and was idle for 43 to 53%.

**Why the last were last, and what stands in the way.** The slowest runs wait half as long for cores as before. What remains is the disk: in seed 701, `fsync`, dispatch and commit were two thirds of the slowest
runs' wait. Three copies share that disk, so fewer bytes or a second device is the next step. A typical run is still 4 to 5 times its limit. The 7.2 s risk run and the 12.4 s recovery of seed 703 were not traced.

## 02e5d17d and fa0e946a: after the fixes of 0.7.0

02e5d17d ran without checks and with at most 0.5% of steal. [Its old side](spare-core-slices.md#the-whole-desk) had steal in two of three trials. The limits are those of the first table.

| 02e5d17d | seed 851 | 852 | 853 |
|---|---|---|---|
| interactive p50; p99, s, against 0.04; 0.10 | 0.19; 1.50 | 0.19; 0.69 | 0.17; 0.68 |
| middle half, ms: evaluation; download; submission; cores; fsync | 60; 30; 27; 33; 22 | 68; 33; 28; 24; 12 | 60; 30; 26; 19; 13 |
| slowest 5%, ms: the whole wait | 1,180 | 624 | 603 |
| its evaluation; download; cores; fsync | 98; 44; 62; 804 | 207; 61; 141; 25 | 124; 52; 72; 240 |
| the host, %: user; kernel; waiting for the disk; idle | 50; 6; 3; 42 | 57; 6; 1; 36 | 46; 5; 2; 48 |

The pooled p99 is 1.13 s, and its five slowest runs were all in seed 851. The three slowest were due within one second, in the burst, and waited 1.1 to 1.4 s for `fsync`.

One trial of e7443157 on a faster machine, with a profiler and unfinished checks, had a p50 of 0.10 s and a p99 of 0.33 s. Its tasks had ended after 0.07, 0.08 and 0.08 s (half, 90%, the last), and the host was 61% idle. **So the machine moves the p99 more than any change here did.**

fa0e946a then alternated with release 0.6.0, with checks. Every trial had 12 to 29% of steal, so they compare nothing. Each cell has 0.6.0 first. Its second trial was ended after 380 s without a report.

| seed | steal, % | interactive p50, s | p99 | unread, of 414 | checks passed | the new commit's interactive tasks: half; 90%; the last, s |
|---|---|---|---|---|---|---|
| 871 | 15; 29 | 1.9; 1.6 | 30; 8.1 | 16; 34 | 9 of 9; 9 of 9 | 1.8; 2.0; 2.0 |
| 872 | unknown; 12 | none; 0.49 | none; 3.5 | unknown; 0 | none; 12 of 12 | 0.48; 0.53; 0.53 |
| 873 | 28; 20 | 1.6; 0.64 | 6.4; 2.2 | 11; 8 | 9 of 9; 10 of 10 | 0.55; 0.62; 0.62 |

**What stands in the way of 0.5 s.** The slowest 5% have two causes, which alternate between trials. Three copies write 320 MB/s to one disk whose slow mode takes 500, and the burst adds to that: `fsync` is then 240 to 800 ms. Otherwise the largest runs evaluate for 120 to 210 ms,
which [equal bits limit](spare-core-slices.md#changes-to-the-evaluator), and wait 70 to 140 ms for cores. Nothing reduced the bytes of a result. At twice the rate [the disk is busy](knees.md#the-whole-desk-on-32-vcpus) for 88% of the time, and the p99 is 1.2 s.

## With a third of the CPU time stolen

One trial of 10809c04 with seed 301 ran on a machine whose steal was 35%. Interactive runs took 0.64 s at p50 and 2.1 s at p99, and
no stream failed. But the sweep, all six large runs and nine risk runs were unread at the deadline. Blocks of long runs took 8 to 11 s
on average for under 0.1 s of evaluation, and a stream's first window took 35 s.
