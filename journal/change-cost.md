# A change must save more than it costs

The rules are in [docs/failure-detection.md](../docs/failure-detection.md#the-cost-of-a-change). Since 1.3.0, [a learned term](learned-tolerance.md) adds to this cost.

## Problem

On separate virtual machines, members of a log at 21,000 appends/s were swapped without a fault in 6 of 10 runs ([peak.md](peak.md)): for syncs of 45 to 72 ms, for pauses of 13 to 19 ms,
and as slow at a mean sync of 2 to 6 ms. Each swap cost 100 ms or more. The timeout follows what happens in three of ten seconds, and these delays were rarer.
After four such swaps, a frozen head stayed for 457 ms: the backoff tolerated 1 s, and the exception for an overdue poll did not apply, most likely because one link had reported a slow transfer.

## Options

| Estimate of the cost | Verdict |
| --- | --- |
| From the log's rate alone, as in 1.1.0 | Not restored. It is wrong by a factor of five between one machine and separate ones. |
| The duration of the log's last change | Not built. The first change of a log has no estimate, and most logs never need a second. |
| A multiple of the commit latency | Not built. A slow member raises that latency, and so would excuse itself. |
| A longer memory for the timeout's tail | Not built. A heavy tail keeps setting records, and each real fault would slow the next detection. |
| **A multiple of the other replicas' sync time plus round trip** | Chosen. Every poll already carries both, so no format changed. |

A change is a fixed sequence of syncs and round trips. In the simulator a swap takes 6 to 8 ms at 1.3 ms for a step, which gave the count of 8.
One constant is not measured for each log: the rate of 10,000 appends/s at which the backlog doubles the cost. The head's utilization would be the exact input, but a head near saturation
would then never be replaced in time, and the estimate is limited to 50 ms anyway.

Waiting as long as the change costs is at most twice as bad as knowing the future. The limit of 50 ms for silence gives up part of that on purpose, because the target is the worst wait.

## Wrong guesses

- **16 steps, and a term for the rate that is added.** On the simulator's fast network a paused follower then cost 23 to 28 ms, above the 20 of `StandbyScenarioTest`.
- **That the test of the backoff reproduced the frozen head.** It passed without the fix, because its entry was small and no link had reported a slow transfer. With 1 MB it waits 1,054 to 1,059 ms without the fix.

## Reconnect storms

[The failure policy](failure-policy.md) had deleted the followers' detector of storms together with four tests, and all four failed when they were restored. The head's report covers only waits in its own threads.
`ReconnectStorm` counts closed connections again, now relative to the open ones, and lasts while many clients stay late.
One restored test also needed `CommitTrend` to tell a resumed load from the end of an outage: after 10 s without an answer a client has a new connection.

## What each part gains, in the simulator

| Part | Test | Without | With |
| --- | --- | --- | --- |
| The cost | `NoisyMachineScenarioTest.keepsAllMembersThroughNoise` | 1 to 4 changes in 20 s, in each of ten seeds at 500 appends/s | 0 in three seeds at 4,500 appends/s |
| The limit of the backoff | `removesPausedHeadSoonDuringABackoffOnLinksThatHaveDelayedATransfer` | 1,054 to 1,059 ms | Under 180 ms |
| The cost's rate | `DetectionScenarioTest.keepsHeadWithSchedulingDelaysAtHighAppendRate` | A handover in 3 of 3 seeds | None |
| The storm | `keepsHeadUntilTheBacklogOfAReconnectStormHasDrained` | 2 handovers | None |

`MachineNoise` ends its distributions at the longest delays that the runs above showed. A longer delay still causes a change, as it should.

## Details behind docs/failure-detection.md (1.2.0)

### The cost of a change

A member stays while waiting for it is expected to cost less than replacing it. The controller estimates that **cost** for each log: eight times the sync time plus the round trip of the
median other replica, plus as much again for each 10,000 appends/s, and at most 50 ms.

| Besides its severity, a member that is | Must reach |
| --- | --- |
| Silent | A delay of the cost |
| Stalled on its disk | Twice the cost |
| Slow | A mean delay of a third of what the cost exceeds 12 ms by |

A closed connection needs no delay.

## Real processes

One 32-core AMD EPYC machine with one ext4 disk, every member syncing. `failover-short.json` and `gray-failures-short.json` ran side by side on 16 cores each, in three runs that alternated with 1.1.0.
The first run of the new code waited 92 s in all for its host, and the others 1 to 33 s. Worst append in ms; all histories passed.

| Fault | 1.1.0 | `bf631831` |
| --- | --- | --- |
| The middle pauses | 52; 60; 42 | 78; 56; 47 |
| It crashes | 33; 29; 56 | 56; 27; 29 |
| The tail is cut off | 35; 42; 55 | 101; 41; 38 |
| A disk stalls | 33; 84; 53 | 101; 60; 55 |
| The head crashes | 78; 141; 94 | 201; 96; 41 |
| The head pauses | 78; 134; 67 | 220; 97; 84 |
| The middle stutters | 46; 50; 55 | 60; 46; 39 |
| A disk takes 10 ms longer | 33; 36; 25 | 35; 31; 36 |
| The middle's links take 10 ms longer | 37; 80; 35 | **70; 70; 68, and it stayed** |
| The head's link to its clients is narrow | 237; 1,253; 228 | **358; 375; 336** |

The member with slow links stayed because the benchmark's delay announced each read before it delivered the bytes. A node takes that for a part of a TLS record, so for a slow transfer, which excuses a long round trip.
My first guess had been the cost. The same signal reported 1,437 bytes/s, which would have let a backoff keep a frozen member for 1 s again, so a link now counts as at least as fast as its log.
The narrow link needs 0.5 s of evidence after commits have fallen; that was not changed. In one later run of `d4454cca`, beside the controllers' benchmark, the member with slow links left within its first second (worst append 47), but the narrow link cost 1,671 ms. That was not diagnosed.

## Stolen processor time

In a rehearsal on separate machines, a follower whose host stole 3.3 of 8 cores answered every echo, so it counted as busy, and its log fell 9 s behind. Its replacement had lost 3.9 cores.
Of the time that the 20 nodes of two runs demanded, hosts withheld 0 to 41% for minutes without harm, and 51 to 75% from those two. The threshold lies between.

| Option | Verdict |
| --- | --- |
| Remove a starved node at once | Rejected on paper. About one machine in seven is starved at any time, most logs do not notice, and each change costs 100 to 250 ms. |
| Remove any follower behind which commits wait | Rejected on paper. In an overload there always is one. |
| Find the bottleneck from the followers' lags | Not built. Polls differ by 100 ms in age, which is as much as the delay to be found. |
| **A starved node loses a role once that log's appends wait 100 ms** | Chosen. The wait is the head's uncommitted entries over its rate, which its polls already carry. |

At full size (400,000 appends/s on 80 nodes), three logs waited 450 to 700 ms under heads with 40 to 50% steal, one of them 10 s after its node had been replaced as slow in another log. A node with about 35% was recruited three times, because it had the least work.
So the threshold fell from 45 to 40%, a starved head that its peers find slow hands over despite its backlog, and recruits are ranked by steal before work. That had not run on separate machines when this was written.

`StarvedNodeTest` covers it in the planners' model. The simulator has no steal time.

Removing the rule for brief disk stalls also removed a side effect: a member that nobody suspects was never swapped at `LATE`. When head and middle were cut off together, their survivor was then swapped out, and the log waited 1 s. That condition is now explicit.

## A head that serves only retries

A model tester resent archived requests after a restore, and two logs changed their heads 11 times in 35 s as not reached by their clients. Followers see only new entries, and the head's report of a backlog
ended after 10 s without a commit, or 1 s after its last lookup, while the clients' reports count for up to 10 s. A head whose last answers were slow retries now keeps its role for that long, or until a commit.
The cost: if its clients lose it in just that time, the handover takes up to 10 s. Telling the followers of each answered retry would avoid that, but needs a new message, and was not built.

## Reports across epochs

Seed 1718 of `e9bd329e` kept a head that no client reached for 20 s. Another member left and rejoined every few seconds, each epoch discarded the late client's reports, and their intervals had grown to 8 s, so no epoch saw the two that are needed.
An epoch with the same head now keeps them, but needs one more report after its first 200 ms. Restarting their clock instead would have moved that head only after 20 s (read from the trace).
