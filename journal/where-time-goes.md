# Where the time goes

## Questions for separate machines

One 32-core machine cannot carry the main job through gateways with TLS, and its processes share processors and one disk, so it cannot say what a machine of the real job waits for.

1. At full size, how far is an append from the least time that these machines need, which stage takes the rest, and which machines cause the slowest 1%? At which rate does the first resource saturate?
2. Does the next size hold its rate, and what does a lost member cost there?
3. What does the released code measure at full size?

Each needs the size that it names. Eleven small machines first test the measuring scripts and give the unloaded cost of a hop and a sync.

## Method

Every machine sampled its processor time, packets and disk four times a second. Nodes and gateways export the time that each append spends in each of their stages; the means add up, and the
network's part is the remainder. A *load machine* runs 1/56 of the devices, so its figures show which devices were last. All traffic passes through a tunnel process on each machine.
*Steal* is time in which a processor had work and its host ran something else.

The limit is measured, without chainlog: `measure_floor.py` sends 1 KiB over five hops with one sync. On six idle groups of the run's nodes, its median was 6.3, 7.8, 8.1, 13.4, 17.5 and 20.0 ms.
That is 10.7 at the median, or about 2 ms a hop. A gateway adds two hops, so **an append needs 15 ms on these machines**. In a data centre with hops of 0.1 ms it would need 1 to 2.

## The main job before this work, `36948923`

400,000 appends/s of 1 KiB from 20,000 devices to 64 logs, routed by parcel, with TLS and three synced copies: 80 nodes of 6 cores, 72 gateways of 4, 5 controllers of 2 and 56 load machines of 4.
One run. Hosts were busy: 167 of 213 machines lost over a core for a second. All 47 million appends were acknowledged, and 55 of 56 shards finished their check, without a violation.

| | Measured | Limit, and how it was counted |
| --- | --- | --- |
| **An append**, ms: median; mean; slowest 1% | 45; 54; over 181 | 15: seven hops and a sync |
| Generator late | 1.7 | 0 |
| Device to gateway and back, with the client's threads | 14.7 | 4: two hops |
| In the gateway: coalescing; response | 5.7; 1.7 | 0.1 |
| Gateway to head and back | 9.0 | 4: two hops |
| In the head: read and seal; response | 2.1; 0.6 | 0.1 |
| The head's sync, and the rest of the chain | 2.9 + 15.9 | 7: three hops and a sync |
| **Worst append by load machine**, ms: half; 90%; last | | |
| No fault | 602; 647; 737 | 12 to 57: the floor's worst in 4 s |
| A middle pauses for 200 ms | 338; 410; 713 | About 60: a timeout of twice the floor's p99, and an append |
| The busiest head freezes | 872; 913; 1,049 (565 in its first 0.5 s) | About 80: the same, and a Raft round with its push |
| A gateway freezes | 303; 403; 1,065 | About 80 |
| All devices reconnect | 676; 1,057; 1,991 | About 120: 357 handshakes of 1 ms on four cores, and ten hops |
| **Share of processor time**, %: computing; sending; idle for disk; idle; stolen | | |
| Nodes | 13; 21; 5; 46; 14. Disks had a request 58% of the time | |
| Gateways | 12; 24; 0; 47; 18 | |
| Load machines | 31; 27; 0; 28; 14 | |
| **Highest rate** | 750,000/s held, at a median of 69 ms. Readers fell behind from 500,000 | About 1,000,000: a gateway's tunnel is full at 27,000 packets a second |

*Computing* is the JVM with its system calls. *Sending* is the tunnel and the kernel's work outside the JVM.

**Why the last were last.** Slower machines: the six load machines with most steal had 40% of the slowest 1%, and a machine's steal and p99 correlate at 0.6. Waits that all load machines saw together belong to
single logs whose member lost two or three cores, and to the reconfigurations that followed: 318 epochs in 120 s, nearly all for steal. More work explains only the late readers, on busy logs.

**Machines mostly waited, and they waited for wake-ups.** No thread was more than 60% busy. A hop costs 2 ms because a sleeping processor must first get its host's attention, and 5 to 7 under load.
So the work went to coordination: fewer packets and wake-ups, and no reconfiguration that gains nothing.

| Find | Evidence |
| --- | --- |
| Each direction between two nodes had its own connection | 1,995 bare ACKs for 2,708 data packets on a node's outgoing connections |
| Probes outnumbered batches | 103,000 probes and replies a second, and 79,000 `Replicate` |
| Steal shortened healthy chains and started copies | Many of the 318 epochs, often reversed within seconds |
| Gateways took over devices without a fault | 460 a second |
| The controller leader was nearly saturated | 82% of a core for 1,800 polls a second |
| [Late readers were throttled below the append rate](late-readers.md) | 20 s behind at 750,000/s |

## After this work, `def701d9`

One run of each size, on other machines than above, so **the columns do not isolate the changes**. The load machines had 6 cores, the controllers 4, and the data was on the root disk instead of a loop device, which shortens a sync.
Both history checks passed. [The next size](next-size.md) has its own entry. The floor's medians were 6.4 to 10.7 ms, so an append needs 10 ms with a gateway.

| | 400,000/s | 1,000,000/s | Limit |
| --- | --- | --- | --- |
| Machines that lost over a core | 191 of 213 | 214 of 256 | |
| **An append**, ms: median; mean; slowest 1% | 31; 52; over 442 | 67; 92; over 532 | 10 |
| Generator late | 3.3 | 3.5 | 0 |
| Device to gateway and back, as the remainder | 22 | 30 | 3 |
| In the gateway: coalescing; response | 3.7; 1.0 | 8.5; 2.1 | 0.1 |
| Gateway to head and back | 6.8 | 12 | 3 |
| In the head: read and seal; response | 2.4; 0.5 | 8.3; 0.8 | 0.1 |
| The head's sync, and the rest of the chain | 1.4 + 11.1 | 2.5 + 23.5 | 4.5 |
| **Worst append by load machine**, ms: half; 90%; last | | | |
| No fault | 586; 676; 6,095 | 7,569; 8,389; 8,978 | 19 to 53 |
| A middle pauses | 253; 311; 489 | 6,029; 6,816; 7,111 | About 50 |
| A head freezes | 436; 471; 631 | 885; 958; 1,040 | About 70 |
| A gateway freezes | 209; 332; 2,114 | 469; 659; 1,253 | About 70 |
| All devices reconnect | 496; 655; 1,155 | 1,786; 1,868; 7,897 | About 80 |
| **Share of processor time**, %: computing; sending; idle for disk; idle; stolen | | | |
| Nodes | 13; 17; 2; 52; 14 | 20; 20; 2; 43; 13 | |
| Gateways | 9; 24; 0; 55; 12 | 13; 28; 0; 50; 9 | |
| Load machines | 15; 18; 0; 50; 17 | 23; 24; 0; 38; 15 | |
| Packets sent for each append: nodes; gateways | 1.7; 2.0 | 1.2; 1.6 | |
| Share of the slowest 1% on the six most starved load machines | 98% | 74% | |

The faults' rows cover appends due within 1 s of the fault; those of the first table cover whole phases. The stages are means of 10 to 15 s inside the phase without a fault.

## Before the release of 1.3.0, `a706fd1a`

`full-size-faults.json`, one run of each build on the same machines, of the sizes above. [The manual](../docs/performance.md#full-load) has the worst appends by load machine, and [the limits](limits-on-separate-machines.md) what stands in the way now.
The floor was not measured again, so the limits are those of the table above.

| Without a fault | `a706fd1a` | 1.2.0 | Limit |
| --- | --- | --- | --- |
| Machines that lost over a core | 162 of 213 | 153 | |
| **An append**, ms: median; mean; slowest 1% | 45; 59; over 234 | 42; 47; over 141 | 10 |
| Generator late | 1.2 | 1.1 | 0 |
| Device to gateway and back, as the remainder | 18.9 | 10.4 | 3 |
| In the gateway: coalescing; response | 4.8; 1.8 | 5.2; 1.2 | 0.1 |
| Gateway to head and back | 11.0 | 8.7 | 3 |
| In the head: read and seal; response | 2.0; 0.6 | 2.1; 0.5 | 0.1 |
| The head's sync, and the rest of the chain | 2.0 + 16.6 | 1.6 + 16.6 | 4.5 |
| **Worst append by load machine**, ms: half; 90%; last | 872; 1,044; 1,507 | 528; 647; 750 | 19 to 53 |
| **Share of processor time**, %: computing; sending; idle for disk; idle; stolen | | | |
| Nodes | 17; 19; 3; 46; 14 | 16; 18; 2; 47; 16 | |
| Gateways | 12; 26; 0; 52; 10 | 11; 26; 0; 54; 8 | |
| Load machines | 19; 20; 0; 45; 16 | 18; 22; 0; 51; 9 | |
| Share of the slowest 1% on the six most starved load machines | 52% | 43% | |

| With a fault, ms: until the new epoch; worst append of the changed logs on the median load machine | `a706fd1a` | 1.2.0 | Limit |
| --- | --- | --- | --- |
| A middle pauses | 170; 635 | 90; 659 | About 50 |
| A head freezes | 120; 494 | 60; 366 | About 70 |
| A head crashes | 30; 348 | 20; 193 | |
| A tail and the controller leader crash | 130; 330 | 1,080; 1,447 | |

**Why the last were last.** Without a fault, the waits over 0.6 s belong to single load machines, the worst of which lost over half of their time, or to one log with a member that lost about 70%.
With a fault, the decision takes a quarter of the wait or less. After the pause, the busiest log stayed 0.7 to 0.9 s behind for the next second, so its members had little capacity beyond its load.
The new build's slower hop between device and gateway coincides with more steal on the load machines. One run of each cannot rule out the changed client.

## What stood in the way in 1.2.0

The median is three times the limit at full size, and a failover five to six times. Neither is within twice.

- **The tail belongs to starved machines.** The last load machines lost three to five of six cores, and their generators were up to a second late. No change to the servers helps those devices.
  Nodes stall too: 151 of 266 epochs removed a member that two peers found silent, and injected faults explain 6.
- **The median belongs to hops.** A loaded hop takes 3.5 ms against 1.5 idle, while every thread is under half busy. A chain has three of the seven.
  Sending from the head to both followers would save one, and double the head's outgoing bytes. It was not built.
- **Packets did not fall at full size:** nodes send 1.7 for each append against 1.9, and gateways 2.0 against 2.1. Bare ACKs between nodes fell, but shorter syncs made more batches, and probes and their replies are still 123,000 a second.
- **A frozen head's 436 ms is not broken down.** The stage metrics have no events of a single failover.
