# The limits on separate machines

## Questions

One machine has no hosts that withhold processors, no hops of milliseconds and only one disk, so it cannot answer these.

1. How long do the machines stall, and which of those stalls remove members? The simulator's noise needs that distribution.
2. Do the changes for the worst wait hold there, against 1.2.0 on the same machines? That includes a site that is cut off, devices that are cut off, and disks that are all too slow.
3. At which rate does an eighth of the full size saturate, and does it recover from twice that rate?
4. Once an eighth passes: what does each single fault cost at full size, and [where does the time go](where-time-goes.md)?

An eighth of the full size answers the first three: 12 nodes, 9 gateways, 3 controllers and 7 load machines. The third needs 21 load machines, or they would saturate first.

## Method

Every machine followed one timetable: it started its server or shard, sampled its counters each second, and signalled its server if that held the fault's role. Partitions and disk caps came from outside.
[The manual](../docs/performance.md#an-eighth-of-the-full-load) has the final runs, of `a706fd1a`. One later change reverted a handoff between a node's threads to that of 1.2.0.
Members that leave count once for each log. A removal counts as false if its reason names a node without an injected fault. Each set of machines differed: hosts took 11% of the nodes' time in the early runs, and up to 35% later.

## The noise is many short stalls

I expected pauses of whole machines. A real-time thread on each of 72 virtual processors overslept by 15 ms or more only 28 times in 100 s, never by more than 40 ms, and always on one node.
The same run removed six members for silences and stalls of 12 to 71 ms: a message needs the tunnel, an I/O thread and the core thread in turn, and their stalls add up. [The tolerance](learned-tolerance.md) follows from that.

## Single runs along the way

The rows are of different machines, so they show only large differences.

| Build | Steal on nodes | False removals | Frozen head | Site cut off | Devices cut off | Capped disks, thousands a second |
| --- | --- | --- | --- | --- | --- | --- |
| `7892a5a0`, before this work | 11% | 6 | 146 | 655 | 5,997 | 17.4 |
| 1.2.0, on the machines of the next row | 11% | 4 | 208 | | | |
| `f6b1b4c3`, the first form of each change | 11 to 13% | 2 | 285 | 305 | 4,145 | 19.7 |

`7892a5a0` held 380,000 appends/s, and drained 6 s of 640,000/s in 3 s. `f6b1b4c3` acknowledged 609,000/s of 1,000,000 offered, and drained in 5.5 s.

## Wrong guesses and lost runs

- I took each "joins with N bytes to copy" for a copy. A spare that waits for a holder copies nothing, which only `replica_copied_bytes_total` showed. The reason now says so.
- Two runs were lost to the harness: one to a shared directory, and one to a gateway that warmed up for 33 s.
- A deferred copy keeps its log `COPYING`, and the benchmark's first shard waits for whole chains before its check. Fixed time limits of 32 to 110 s therefore ended several checks early.

## What stands in the way

- **The hosts.** Without any fault, the worst append was 0.4 s at an eighth of the size and 1.2 s at full size, on load machines whose generators were on time. No detector gets a fault below that.
- **One threshold serves two targets.** A tolerance of 141 ms ended nearly all removals for silence, and adds up to 0.1 s to a real freeze. Disks on the busiest hosts stall for 160 to 180 ms, and caused 11 of the 16 false removals in the worst run.
  Only a commit that does not wait for the slowest member removes that trade. Letting the standby's sync replace a late member's was not built, so the comparison that would decide it is missing.
- **The backlog, not the decision.** At full size a frozen head was replaced after 120 ms, and its appends waited 494. The rest is not broken down.
- **Overload still moves members.** Near saturation, stolen time and disk stalls removed 18 and 44 members in two runs, against 24 in one of 1.2.0.
- **Handshakes after an outage.** The generators were 0.5 to 0.7 s late while 357 devices on each machine reconnected, so those runs also measure the load machines.
- **The policy grew.** It has about 15 more constants, where the aim was fewer.
