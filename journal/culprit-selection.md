# Which member is removed, and when

## Problem

A crashed middle may cost 50 ms and a paused one 150 ms, so the controller cannot collect opinions
for long. But the first report is ambiguous: an isolated member accuses both healthy ones, and its
report may arrive first.

## Options

Only the chosen rule was built. The exhaustive planner test rejects the first one.

| Rule | Weakness |
| --- | --- |
| Remove the suspect of any one report | An isolated member removes its healthy neighbours. |
| Always wait a fixed time for all reports | Adds that time to every crash. |
| The controller's own silence timeout | At least two poll intervals, blind to disks and links between nodes, and wrong whenever the controller is the one cut off. |
| Two independent observers, else a delay | Chosen. The second observer is another member, or the controller itself through a closed poll connection or an overdue poll. Only ambiguous evidence waits 150 ms. |

A plain majority is not enough. When all three members lose each other, the reports arrive one by
one, and after the second the third member has two accusers. So a member that hears nobody has no vote.

## Noise

On a machine with a load average of 70, a 64-log run had hundreds of removals for stalled disks and
overdue polls. Each was a real stall, but the replacement was no better. Backoff does not help
much, because it counts each node separately. `NoiseTracker` delays reports of stalls once three
removed nodes turn out to be running.

In the test model, with one member paused for 200 ms each second for 60 s, there are 59 removals
without it and at most 5 with it. The price is that a real pause during such a period waits 250 ms to
2 s longer. It has not been compared on real processes.

## Measured

The faults of `failover.json` at 6 s intervals, 6,000 appends/s, synced on every member, all processes
on one shared 32-core machine with a load average of 35, nodes on ZGC. One run, with no violation and
no unnecessary removal. The last column is when the benchmark's status polling first saw the epoch, so
it is an upper bound on the decision.

| Fault | Worst append wait | Full length after | Epoch seen after |
| --- | --- | --- | --- |
| Pause middle | 142 ms | 0.4 s | |
| Kill middle | 117 ms | 1.9 s | 140 ms |
| Kill tail | 360 ms | 0.2 s | 90 ms |
| Kill head | 498 ms | 0.3 s | 150 ms |
| Isolate tail | 130 ms | 0.7 s | 190 ms |
| Pause head | 165 ms | 0.6 s | 130 ms |
| Stall the middle's disk | 98 ms | 2.2 s | 170 ms |
| Stop head | 158 ms | 0.2 s | 30 ms |
| Kill controller leader | 12 ms | | |

The kills and the stop miss their targets. A wrong guess was that a killed process closes its sockets
at once: in this run and an earlier one, the killed head was reported `SILENT` before its connections
had all closed. The waits of the tail kill, the head kill and the stop last well beyond the decision,
and their cause was not found.

A removed member that still polls is recruited first, because it has the least to copy. With a
stalled disk it never becomes ready, which gave the 2.2 s above. The learner timeout has since been
lowered from 2 s to 1.5 s, the same as the wait for a spare.

## Failures

The simulator found that the planner could start an epoch whose members were all silent, when a
restarted member registered just before their silence counted. If their disks were gone, no report
could ever cover that epoch. An epoch now needs a member that polls.
