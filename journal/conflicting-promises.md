# Promises that no system can keep together

Three statements of the guarantees of 0.4.0 contradicted other pages of its manual. In each case, no system can meet both, so the guarantees now state the limit and the [known issues](../docs/known-issues.md#scope-of-the-guarantees) list it.

## An imported row keeps its file's known time

A stream publishes the window with as-of time T. An import then brings a row with a known time before T that changes this window. The window never changes, and a replay of the same flow over a snapshot with that row must give its bytes. So the row cannot be in that flow's view at T. A system can only refuse the row, give it a later known time, or store it in a new generation, which the running stream does not read. The first and last break the promise that streams see later deliveries, because an ordinary delivery always arrives after its known time. Fenceline uses the later time by default, and the new generation with `--backfill`.

## Clients reach output only through a commit

A preview is promised to return a batch run's rows and to store no window. Its rows therefore pass no commit. Only removing previews would make the statement true of all output, and that would stop the programs that use them. The brief's own promise is about staged output, and holds: a preview stages nothing.

## A stream stops only if its flow fails or crashes workers

Take two executions. In one, a flow exhausts the memory of each worker that starts it, and the kernel kills the worker, or it collects garbage without end. In the other, an operator kills or pauses each of those workers at the same instant. The coordinators receive the same messages in both. The first stream must stop, or it would take down every worker, so the second stops too. Only a drain is known not to be the flow's doing, and [no longer counts](bugs/bug-drains-fail-stream.md).
