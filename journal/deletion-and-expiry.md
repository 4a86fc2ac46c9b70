# Deleting checkpoints, and client ids that expire

The alternatives were decided by argument; only the chosen designs were built.

## Deleting a register

Groups and checkpoints could only accumulate, and a listing fails above one for each KiB of heap. A register is its client id's highest
request id, and "that entry is gone" already means that the value is lost. So compaction cannot simply drop a tombstone.

| Option | Verdict |
| --- | --- |
| Copy tombstones for ever | Listings still read them. |
| Gone and unregistered means deleted | Two logs must change atomically, and a topic of one log has no registry. |
| One tombstone at a recognizable id | It skips the next id, so a concurrent save succeeds and is hidden. |
| A tombstone at the next id, then one at the end of a block of 2^40 ids | Chosen: `RegisterDeletion`. The first is the compare-and-set, and the second needs no entry to be understood. |

The registry uses the same ids, so it is compacted by the same code. A registration has the first id of its block, which keeps a deletion
from cancelling the registration of a later creation. One row for each name stays in the client index, because it fences stale readers.

A wrong guess: that a new block could start without the previous block's end id. `RegisterCache` takes the last entry as the value, so a
late end id would have deleted a live register.

## A plain entry in `checkpoints`

Commit 4f384ca4 copied such an entry to a register, so that its log could be compacted, and changed P1 to allow that. A second reader objected: the entry was
acknowledged and lost its offset without anybody's consent, which is why an earlier attempt had been reverted. It is reverted again. A move that an operator confirms is untried.

## Client ids that expire

Each `append` without `--client-id` added a permanent row.

| Option | Verdict |
| --- | --- |
| One shared client id | Each run still adds a range of request ids, and concurrent runs need lookups. |
| Drop rows that are idle and trimmed | It needs a time in every row, merges of all runs, and a replicated watermark. |
| The expiry in the id, and refusal of everything afterwards | Chosen. It needs no state and no format, and any merge may drop the row. |

The command does not trust its own clock: when its id is refused, whether after 30 days or at once, it repeats the refused lines under a
permanent id. [Kafka producers cannot use this](bugs/unbounded-checkpoints-and-ids.md).
