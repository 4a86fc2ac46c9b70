# An adoption recovers the archived end

## Problem

An adoption rebuilds each log's record from the nodes, so it knows no archived offset. A log resumed at its longest replica, and the next history
listed the later archived entries as lost. A log without a replica resumed at 0 and hid its whole archive. Requests among them were appended again.

## Options

| Who finds the archive's end | Verdict |
| --- | --- |
| The command line, before the adoption | It needs credentials for the store, and the replicas' epochs, which it does not have. `accept-data-loss` would need the same code. |
| An archiver | The log would wait for a process that is optional. |
| The catalog carries the archived offset | It changes at every upload, and a backup's copy is as old as its replicas. |
| The reference, which extends its log by itself | The archive may have epochs above those of the adoption, so the controllers must see them first. |
| **The reference reports it, and the controllers order the existing extension** | Chosen. One more field in a report and in a chain. |

The search stays ordered until a later epoch is active, and repeats in each fenced one. Ending it with the extension would lose the end again
if the reference died before another replica had it, because the other witnesses still cover the log.

It also runs when no gap is planned but every witness has restarted, so an undeclared backup of an archived topic assigns no archived offset again.
The cost: such an adoption, and every accepted lost end, waits for the store or for `set-archive none`.

Among conflicting histories, a later one counts only if it has all entries of the earlier choice. Waiting for an operator was rejected, because no command could name the choice to a node.
A copy of the cluster that is the only one to continue a log cannot be told from the original.

## Wrong guess

I first let the adoption fix its resume position when it chose the reference. A second adoption during an outage of the store then treated the first one's gap as final.
