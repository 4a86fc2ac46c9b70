# Keeping pipelined appends in order

## Problem

The design orders a client's appends by letting each name the request that it follows: the head admits an
append only if that request is in the log. Working through duplicates showed a gap. A client pipelines A, B, C,
where B repeats an entry that is already in the log. The head drops A as overloaded, finds B in the log, and admits
C before A. `AppendTest.keepsOrderWhenADuplicateFollowsADroppedAppend` reproduces it.

## Options

| Option | Verdict |
| --- | --- |
| Never send C before B is the oldest unfinished append | Correct, but allows two appends per round trip. |
| The client proves that B is new, by `GetHighestRequestId` or `FindRequest` | Built first (last in commit `e6d1f68`), and **wrong**. |
| Link by correlation id, with the last admitted one kept for every stream | Not built. Correct, but a hash update per append and state for every stream. |
| The head remembers, per connection, client and log, that it dropped an append | Chosen: `DroppedAppends`. |

The proof passed 40,000 simulator seeds, and 18 of the next 200,000 broke P7. Append 42 timed out while its attempt
waited at the head. The application submitted 42 again, behind 44 to 50. The lookup said that 42 was absent, so 51 named it.
Then the old attempt was admitted, and 51 passed 44 to 50, which had been dropped. "Absent" is not stable while any earlier
attempt is in flight, and a client cannot know those of a dead process with the same client id.

I had rejected the head's record because refusals on the I/O threads never reach the core. That was a wrong guess: those
refusals are final, and a finally refused append holds back nothing. The record exists only for streams with a drop, so the
normal path tests one empty set. It also removed the client's lookups, one for each shuffled id.

## Measurements of the first design

`io.chainlog.examples.BulkTransfer`: one client, one log, three synced copies on one virtual disk, a fresh JVM for
each row. The 32-core machine was shared, at a load average of 24 to 42. Each figure is one run of a few seconds, so
treat them as lower bounds.

| Payload | Entries | Append | Repeat of the same ids | Replay | Single append, p50 |
| --- | --- | --- | --- | --- | --- |
| 16 B | 150,000 | 126,000/s | 51,000/s | 854,000/s | 5.0 ms |
| 16 B | 300,000 | 213,000/s | not finished in 25 s | | |
| 1 KiB | 150,000 | 103,000/s | 25,000/s | 162 MB/s | 4.7 ms |
| 64 KiB | 4,000 | 199 MB/s | 108 MB/s | 195 MB/s | 3.6 ms |
| 1 MiB | 300 | 250 MB/s | 312 MB/s | 167 MB/s | 13.0 ms |
| 1 KiB, shuffled ids | 10,000 | 4,200/s | 68,000/s | 66 MB/s | 2.7 ms |

The worst gap was the repetition, because the store read and scanned a whole batch for each duplicate.

| Store, repeating 150,000 appends of 1 KiB | Rate |
| --- | --- |
| One batch read per lookup | not finished in 25 s (under 6,500/s) |
| Remember the last batch of each log | 7,300/s. A wrong guess: the client's lookups run ahead of its appends and in parallel, so one remembered batch is rarely the right one. |
| `EntryReader`: 16 cursors, and neighbouring lookups share a read | 25,000/s |

Two gaps remain, and neither was profiled to the end. The head looks up one client's old or shuffled ids one at a time,
with a thread switch for each once the hints are on disk, which is the likely limit of the second and last rows.
Replay stays near the 200 MB/s at which `BulkPacer` starts.

## A failure ends the appends behind it

In 1.0.0 each append had its own deadline, so after an outage the younger ones committed and the repeated older ones followed them. Appends
now fail only as a suffix of their stream. The hard part is an append that has not reached the stream: it may be blocked on the buffer, or queued for the event loop.

| Option | Verdict |
| --- | --- |
| Fail the stream until the application resets it | Simplest, but programs for 1.0.0 never reset it. |
| Fail what was submitted before the callback started | A thread that appends under a lock, which the callback needs to record the failure, still passes it. |
| Fail what was submitted before the callback returned | A thread that `join` has just woken has its retry refused at random. |
| A future counts as seen when it is done; a callback when it returns, except for its own appends | Chosen: `StreamFailure`. |

A final refusal is reported only when the attempts behind it have been answered. They then end as refused instead of unknown, and all results arrive
in order, so callbacks that repeat their own append keep the order.

## A callback that notifies a thread and then waits for its lock

The thread's append cannot wait for the callback, and the library cannot know whether it is a successor or a repeat. It was refused
asynchronously, and the thread's next append, submitted after the callback had returned, passed it.

| Option | Verdict |
| --- | --- |
| Refuse it synchronously | Its result precedes that of the failed append, so callbacks that repeat their append change the order. |
| Make its refusal a `StreamFailure` | That refuses the repeat of the first append asynchronously, which needs a failure of its own, and so on for as long as the thread appends. |
| Refuse later appends synchronously until its result is delivered | Chosen: `SubmissionGuard`. A synchronous refusal is seen, so the sequence ends. |

## An unknown append that commits late

An append that timed out could still be in a socket, and commit after the appends that the application submitted next. On one connection
it cannot: the head keeps a connection's order. It can on a connection that the client has replaced, or at a node that becomes head again.

| Option | Verdict |
| --- | --- |
| Refuse an id below the client's highest, as for Kafka batches | Request ids may be in any order. |
| A session number for each client in the log | Durable, but it changes the client index and its copies, and two processes of one client id would fence each other. |
| Repeat the unknown append until it is stored, before the next one | No protocol change. But it turns "may commit" into "will commit, hours later", and a gateway must keep the payloads of client ids that never return. |
| An epoch in every append | It changes the frame that the node parses in place, for a value that rarely changes. |
| `DeclareStream`: the head's epoch and the replaced connections, once for each connection and head | Chosen. One frame of 29 bytes without a response; an append costs the head two comparisons. Not measured. |

An append is valid only in the term that contains its declared epoch. The lower bound stops the delayed attempt. The upper bound stops the
later append from entering a stale head before the term in which the delayed one is still valid. That bound ends when the table is confirmed 3 s after the declaration,
or a client that outlives a restore to lower epochs could never append again.

A wrong guess: that a head's pipeline spans one term. It survives epochs that the node never saw, so its held appends are now redirected then.
`AbandonedAppendScenarioTest` fails in all 10 seeds under each of the mutations `admit-replaced-connection` and `admit-append-of-earlier-term`.

## Details behind docs/java-client.md (1.2.0)

### Append

An append that fails also ends every later append of that client id and log that was submitted before you could see the
failure: before its future was done, or before its callback returned. Their results follow in order, with `PREDECESSOR_MISSING` if
the cause concerns only the first entry. A repeat of a stored entry among them may still be acknowledged. Repeat the others in order. An append that you submit afterwards, or from that callback, is accepted.
A refusal that `append` returns at once, such as for a full buffer, counts as seen.

Each process takes its automatic ids from a random block above the client id's highest, and stores a random producer id with
each entry. If two processes of one client id choose the same id, the head detects it and the client changes block, so both events
are stored. Order holds within each process.

`append` follows a topic's name. `appendToTopic(layout, entry, callback)` takes a result of `getTopicLayout`, and is refused with
`UNKNOWN_TOPIC` once the topic has been deleted and created again.

### Threads

If a callback blocks its event loop in another way, a watchdog thread logs its stack and fails the waiting queries after the request
timeout. After the append timeout, it ends the appends as `UNKNOWN`, or as `REFUSED` if they have no automatic id yet, and runs their callbacks itself. While the callback of a failed append
runs, `append` on other threads waits for it. After 2 s, an append to the failed log is refused before `append` returns.
An append of a thread that holds a lock for which the callback waits is refused too, in order. Until that result is delivered,
later appends to the log are refused before `append` returns, except those of failure callbacks.

A gateway calls `client.withClientId(id)` to append for many client ids over one client's connections.
The state of an idle client id is freed within two minutes.
