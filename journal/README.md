# Journal

Each entry records one design decision: the problem, the options that were tried, and their figures at that time.
The manual in `docs/` describes the current design, and has the current figures.
[bugs/](bugs/) has an entry for each bug, with how it showed, its cause and its test. That of an open bug starts with "Open".

## Evaluation

- [One fit for all slopes of a regression](shared-slopes.md)
- [Fragments and shared columns](shared-columns.md)
- [Where an interactive run's time goes](interactive-runs.md)
- [Keeping long runs from short ones](long-runs.md). *Its pool of cores is superseded by [host-budget](host-budget.md).*
- [Bar blocks for buckets of keys](bucket-blocks.md)
- [Keeping long runs from short ones](long-runs.md)
- [Bar blocks for buckets of keys](bucket-blocks.md). *Partly superseded by [host-cache](host-cache.md).*
- [Pooled forecasts and dense revisions](panels-and-dense-revisions.md)
- [Kernels and revisions on a real desk](vector-kernels.md)
- [Version 2 of `panel_forecast`](panel-sums.md). *Its buckets are superseded by [panels-and-dense-revisions](panels-and-dense-revisions.md).*
- [States and their checkpoints](states.md)
- [Failures as values in the plan](failure-checks.md)
- [Stage 2: the evaluator](evaluator.md)
- [Stage 2 on the desk's flows](evaluator-desk-flows.md)
- [The staged executor](staged-executor.md)
- [Exact cross-sectional sums, and a sliding order that failed](exact-sums.md)
- [Revisions as lists of cells, and what limits the evaluator](flat-revisions.md)
- [Scalar kernels for a JVM without C2](scalar-kernels.md)
- [Threads inside a task](task-threads.md)
- [Slices for spare cores, and what is left in the row graph](spare-core-slices.md)
- [What a task spends beside its arithmetic](task-overheads.md)
- [The slowest operators](slow-operators.md). *Partly superseded by [vector-kernels](vector-kernels.md).*
- [A sweep's runs in one column](joint-sweeps.md)
- [Evaluating a sweep's runs together](sweep-groups.md). *Superseded by [shared-columns](shared-columns.md).*

## Scans and memory

- [Stage 1: from segments to versioned bars](segment-scan.md)
- [Folding batches of keys](batched-folds.md)
- [Vector instructions in stage 1](vector-scans.md)
- [Scans of short cells, and narrow vectors](short-cells.md)
- [Sharing stage 1 between tasks and workers](shared-bar-blocks.md)
- [Late rows in compacted segments](late-rows.md)
- [A worker's memory](worker-memory.md). *Partly superseded by [host-cache](host-cache.md).*
- [One account for a process's heap](heap-account.md)
- [The collectors' pauses](collector-pauses.md)
- [One cache for a host's workers](host-cache.md)
- [What the host cache keeps](host-cache-expiry.md)
- [Decimals of bar blocks in 4 bytes](packed-blocks.md)
- [Late rows and cached bars](late-row-blocks.md)
- [The heap of stage 1](scan-memory.md). *Partly superseded by [worker-memory](worker-memory.md).*
- [Trusting mapped files](mapped-files.md). *Partly superseded by [worker-memory](worker-memory.md).*
- [Garbage collection under load](garbage-collection.md)
- [JVM options of the nodes](node-jvm-options.md). *Partly superseded by [worker-memory](worker-memory.md).*

## Live streams

- [One account for the live feed's memory](feed-memory.md)
- [Folding the feed once, in bounded memory](live-partitions.md)
- [Revisions, standbys and the start of many streams](live-revisions.md)
- [Publishing a step's windows together](joint-commits.md)
- [The feed path and compaction](feed-path.md)
- [Recovery from a burst](feed-bursts.md)
- [The cost and the stalls of the live path](live-path-cost.md)
- [The first window of 500 new streams](first-window.md)
- [What makes live windows late](late-windows.md)
- [One scan for the series that read the same rows](one-scan.md)
- [Feed batches that share syncs](feed-pipelining.md)
- [Fewer and larger blobs for a step](stream-batches.md)
- [Continuity of a Kafka source](kafka-continuity.md)
- [The live aggregator](live-aggregator.md). *Partly superseded by [live-partitions](live-partitions.md).*
- [Joining and taking over a live stream](live-streams.md). *Partly superseded by [live-partitions](live-partitions.md).*

## Language

- [The look-ahead check lists what is safe](look-ahead-check.md)
- [When a variable counts as constant](noise-floor.md)
- [Results that do not depend on a calendar's longest session](calendar-maxima.md)
- [Refusing lags that can look ahead](bugs/bug-backtest-looks-ahead.md)
- [The compiler: one plan on every node](compiler.md)
- [Changing an operator's bytes](language-versions.md)
- [Proving that a split is no price move](split-adjustment.md)
- [Checking a run's defaults against its data](run-defaults.md)
- [Flows as inputs, and imported datasets in live flows](pipelines.md). *Its holds and deferral are superseded by [two-times](two-times.md).*
- [Promises that no system can keep together](conflicting-promises.md)
- [Changing a calendar under published windows](calendar-changes.md)
- [Users' operators and tree models](plugins-and-models.md)
- [Lookups of other keys, and rows by group](lookups-and-row-keys.md)
- [Fixed effects and the portfolio optimizer](portfolio-optimizer.md)
- [ONNX networks, and training sets with receipts](neural-models.md)
- [Python functions in a flow](python-stage.md)
- [Confining Java plug-ins](java-sandbox.md)
- [Flows from Python, tags and sweep tables](flows-from-python.md)

## Imports

- [One specification for each file](one-specification-for-each-file.md)
- [Avro keeps its types, and no Kafka record is lost silently](kafka-typed-avro.md)
- [The import pipeline](import-pipeline.md)
- [Import speed](import-speed.md)
- [Files that were misread silently](silent-misreads.md)
- [Import formats](import-formats.md)
- [Times at import](import-times.md)
- [Identifiers, headers and corrupt files](reading-ordinary-files.md)
- [Repeated rows](repeated-rows.md)
- [Two times for each version](two-times.md)
- [One stored specification for each source](source-specs.md)
- [Leads on imports and feeds that changed no code](import-leads.md)

## Coordination

- [Nine Raft groups in one process](raft-adapter.md)
- [The vote gate](vote-gate.md)
- [A growing cluster gets a new identity](cluster-identity.md)
- [Logging the policy with each command](logged-policy.md)
- [Rolling upgrades](rolling-upgrades.md)
- [State that grows with ended runs](ended-runs.md)
- [Commit throughput of the gate](gate-throughput.md)
- [One budget for a host's cores](host-budget.md)
- [Why short runs waited beside idle cores](host-core-count.md)
- [One scheduler for eight shards](scheduler.md). *Partly superseded by [hedging-and-fair-shares](hedging-and-fair-shares.md).*
- [Hedging instead of revoking, and shares by recent use](hedging-and-fair-shares.md). *Partly superseded by [special-cases](special-cases.md).*
- [Streams after several failures, and the recovery after the burst](stream-failover.md)
- [Revoking a failed worker's leases, and no healthy one's](failure-detection.md). *Partly superseded by [hedging-and-fair-shares](hedging-and-fair-shares.md).*
- [Which special cases earn their place](special-cases.md)
- [Outages that end by themselves](outages.md)
- [Internal transport and message encoding](transport.md)

## Storage

- [What an eviction records, and what it may use](eviction-records.md)
- [Noticing a store's failed disk](failed-disks.md)
- [Store layout and repair](store-layout.md). *Partly superseded by [disk-path](disk-path.md).*
- [The disk path](disk-path.md). *Partly superseded by [disk-order](disk-order.md) and [result-path](result-path.md).*
- [The order of writes on a slow disk](disk-order.md). *Partly superseded by [disk-window](disk-window.md).*
- [A window of bytes for a host's disk](disk-window.md)
- [Results in 7.2 bytes a row](narrow-results.md)
- [The CPU time of a result's bytes](result-path.md)
- [Twenty million blobs in a store](settled-packs.md)
- [One writer for all blobs](blob-writer.md)
- [Stalled disks](stalled-disks.md)
- [The object-store tier](object-store.md)
- [Delayed deletion, and taking the bucket back](bugs/bug-disk-image-deletes-original-objects.md)
- [Encoding results](result-encoding.md). *Partly superseded by [result-chunks](result-chunks.md).*
- [Key tables, chunks and partial reads of results](result-chunks.md)
- [Limits on store space and gateway memory](space-and-memory-limits.md)
- [Ownership, revert and the audit log](ownership-and-audit.md)
- [Checking reverts at the commit](revert-fence.md)
- [Reading manifests by time](manifest-pages.md)
- [Evicting results without losing them](retention.md)
- [Incremental and continuous backups](continuous-backup.md)
- [How a backup knows that the cluster still has its writes](history-positions.md)

## Interfaces

- [One declaration for each endpoint, and streams that cannot pass for complete](http-api.md)
- [Result downloads and submission latency](result-downloads.md)
- [One disk write before a run starts](submission-path.md)
- [The rate of small runs](small-runs.md)
- [Evaluating before the lease](early-start.md)
- [Selecting outputs and the newest window](result-selection.md)
- [Parquet URLs, and the speed of a dataset's view](parquet-urls.md)
- [The Kafka sink](kafka-sink.md)
- [Exports, and the gaps between interfaces](exports-and-interfaces.md)
- [Start-up time of a command](cli-startup.md)
- [How the console refreshes](console-refresh.md)

## Measurements

- [Where the system breaks](knees.md)
- [The desk's tail on 32 vCPUs](desk-tail.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Figures of earlier releases](earlier-figures.md)
- [Baseline](baseline.md)
- [The main job, from submission to publication](main-job-speed.md)
- [The first run, and new expressions](cold-start.md)
- [The desk at its peak](desk-load.md). *Its load is superseded by [desk-benchmark](desk-benchmark.md).*
- [Scale-out: 3 billion records and 1,000 nodes](scale-out.md)
- [The desk on 1,000 nodes](thousand-nodes.md)
- [Overload: idle cores, the queue and light users](overload.md)
- [The desk benchmark](desk-benchmark.md)
- [A trace of every wait](wait-traces.md)
- [Comparisons of the releases up to 0.3.0](earlier-releases.md)

## Checks

- [Running the test suite in parallel](test-suite.md)
- [A review of the changed tests](review-of-changed-tests.md)
- [Comparing random flows with an oracle](reference-evaluator.md)
- [Auditing the engine's fast paths](engine-audit.md)
- [Deterministic simulation](simulation.md)
- [Simulating the vote gate and the log copy](raft-simulation.md)
- [Checking the promises from clients' histories](fault-campaign.md)
- [An independent test of release 0.6.0](history-check.md)
