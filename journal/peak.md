# Gateways or larger heads at peak

## Question for separate machines

At 21,000 appends/s from 12,000 devices to one log, a lost head cost release 1.1.0 0.8 to 3.8 s on 4-core machines. One machine cannot show which remedy is better: the generator, the
gateways and the nodes then share cores, and the generator's own delay was most of each wait. At equal total cores, do four 4-core nodes behind four 4-core gateways have a shorter
worst wait than four 8-core nodes with direct connections, and does either reach 300 ms?

The smallest cluster that answers it has those 12 machines, three controllers and four load machines.

## Runs

`hot-log.json` with 12,000 clients and TLS. Signals paused the middle for 200 ms, froze the head for 5 s, killed the next head and froze a gateway for 5 s. Each row is one run, and
each cell the worst append in ms. Sets A, B and C are different machines. The generators' p99 delay was under 2.2 ms on A and B, and 1 to 29 ms on C, where a load machine lost up to 4.5 cores to its host.

| Set | Commit | Deployment | No fault | Middle | Head freezes | Head crashes | Gateway freezes | History |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 1.1.0 | Direct, 4 cores | 233 | 243 | 1,081 | 1,221 | | Check cut short |
| A | 058fc5ca | Gateways | 103 | 227 | 401 | 118 | 4,260 | Check cut short |
| A | 058fc5ca | Gateways, no replay | 129 | 210 | 440 | 167 | 5,046 | Check cut short |
| A | 058fc5ca | Direct, 8 cores | 73 | 758 | 5,112 | 479 | | Passed |
| B | e7ed44df | Gateways | 164 | 412 | 451 | 942 | 3,539 | Passed |
| B | e7ed44df | Direct, 8 cores | 138 | 249 | 5,014 | 182 | | Passed |
| B | 85ee17b9 | Gateways | 84 | 94 | 328 | 216 | 2,048 | Passed |
| B | 85ee17b9 | Direct, 8 cores | 180 | 115 | 954 | 541 | | Passed |

The six runs of 5c79e055 on set C are in the next table, and all passed. One more run on A did not start, because a gateway was late.

| Worst append | Four 4-core nodes behind four 4-core [gateways](gateways.md) | Four 8-core nodes, direct |
| --- | --- | --- |
| No fault | 251; 627; 245 | 58; 175; 256 |
| The middle pauses for 200 ms | 134; 836; 283 | 130; 242; 1,090 |
| The head freezes | 1,028; 635; 1,028 | 602; 1,221; 918 |
| The head crashes | 195; 651; 864 | 520; 2,441; 1,090 |
| A gateway freezes | 1,860; 610; 1,827 | |

## Answer at 5c79e055

Neither reaches 300 ms. Gateways had the shorter wait for a crashed head in five of six pairs, and for a frozen head in four, two of them because of a regression in direct clients. They also add a fault that costs
single devices 2 s. So the choice is open until that is fixed, and no deployment is documented as the better one. The generator took 1.5 cores of each load machine, and was not the limit on A and B.

## What the runs found

- **Waits as long as the freeze** belonged to the few devices that reconnected during it. The client took a head that accepts a socket and stays silent for one with a queue of handshakes
  ([client-backoff.md](client-backoff.md)). No run on one machine had shown that, because their workloads had no reconnects beside a long pause.
- **Detection** fell from 100 to 135 ms to 40 to 90 with the [new policy](failure-policy.md).
- A move of a head that was 50% busy cost its direct clients 541 ms. Such a move now needs 70%.

## Open then, worst first

1. A frozen gateway: p99 is 65 to 174 ms, but a few appends in each second of the freeze wait up to 2 s. [Since fixed](gateways.md#waits-of-1-to-2-s-at-a-frozen-gateway).
2. After a frozen head's removal, the backlog takes 250 ms or more, and after a crash about 100. [Since traced](gateway-drain.md).
3. Members were still swapped without a fault in 6 of the 10 runs with the new policy, for syncs of 50 to 70 ms, pauses of 15 ms or a mean sync of 2 to 6 ms. After four changes in one run,
   a frozen head stayed for 457 ms, probably because of the log's backoff.
4. A tailing reader that has fallen behind stays 0.4 to 2 s behind for ten seconds or more. It does so without a replay too, and not on one machine with 2 ms of delay.
   The tunnel's rate for one connection is the likely limit; that is a guess.

# The full size

## Question for separate machines

One 32-core machine saturates at about 300,000 appends/s without TLS, so it cannot carry 400,000 through gateways, and its generator shares the servers' cores. With routing by parcel,
where does a fault's wait go when every gateway has a link to every node, and is it under 300 ms on every log?

A rehearsal at a quarter of the size has the same rate on its busiest log, and the same load on each gateway: 100,000 appends/s from 5,000 devices to 8 logs. It needs about 30 machines.
The full size follows once, with what the rehearsal has fixed.

## Rehearsals

Ten 8-core nodes, TLS and defaults. Each row is one run, and each cell the worst append of a phase in ms. No history check found a violation; that of the second was cut short.

| Commit | Gateways | No fault | Middle | Head freezes | Head crashes | Gateway freezes | Gateway crashes | Tail and leader | Reconnect |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 86eb60bb | 6, at 16,700/s each | 594 | 459 | 897 | 317 | 2,572 | 5,210 | 477 | 4,719 |
| a6fe213f | 13; seven machines lost 1 to 3 cores to their hosts | 864 | 672 | 721 | 9,372 | 8,847 | 647 | 1,827 | 1,294 |
| b47551f6 | 14; I left out the machines that had been noisy | 322 | 176 | 249 | 193 | 276 | 236 | 537 | 565 |

**The first bottleneck was the gateways' packets, not their CPU.** A gateway's JVM used 1.3 of 8 cores, while its tunnel dropped packets. After the loss of two of six, the others suspected each other.
I first read TCP's segment counters as six packets for each append. They also count the tunnel's own connections; the interface showed two.

**The second was stolen processor time.** A follower whose host took 3.3 of its cores held the busiest log below its load. It counted as busy and stayed, and its replacement was starved too.
Nodes now report steal, and a starved node loses the roles that it delays ([failure-policy.md](failure-policy.md)).

`hot-log.json` with 12,000 devices and four gateways, three runs each. The second row has the rule for steal, paced moves of devices and fewer probes together, on other machines, so it isolates none of them.

| Commit | Middle | Head freezes | Head crashes | Gateway freezes |
| --- | --- | --- | --- | --- |
| b47551f6 | 187; 160; 193 | 272; 176; 188 | 340; 141; 89 | 324; 432; 2,212 |
| 8fcc87fe | 115; 140; 151 | 164; 156; 143 | 84; 101; 185 | 154; 191; 252 |

I blamed the 2,212 ms on TLS handshakes for new spares. The cause was 6,000 devices that all got a route at once and polled.
With gateways, the 32 node cores had 16 more beside them, so the direct runs in the manual are not at equal cores. At equal cores, gateways were ahead in most pairs of the first series, and their own fault is now under 300 ms. They are the documented deployment.

## Full-size runs

Both passed the history check of 58 million appends. Each cost about 220 core-hours.

| Commit | Gateways | p50 / p99 | Worst append | Worst delivery | Packets a second of a gateway, each way |
| --- | --- | --- | --- | --- | --- |
| e9bd329e | 56, with two loops | 51 / 150 | 3,113 | 9,634 | 20,000, and up to 30,000 |
| 29333836 | 72, with one loop | 25 / 95 | 479, and 823 in the reconnect | 844 | 14,000 |

The first run had two defects of my own. My script started the shards 0 to 18 s late, which spread each fault over several phases. And the benchmark gave no client to the last five of 55 shards.
Its worst wait fits one gateway at 30,000 packets a second. I first blamed the heaviest devices' windows, but the affected shards had only light ones. I did not trace its late deliveries.

The second run changed the number of gateways, their loops and their probes at once, so no gain is known by itself. Three gateways made 0.73 to 0.95 link writes for each append, where we had computed 0.5.

Release 1.1.0 had this result at `3e2f38b3`, with six logs for each device, direct connections and 211 nodes of 4 cores:

| Phase | Median log: p99 | Busiest log, 21,000/s: p50 / p99 / max | Worst append of all logs | Worst delivery |
| --- | --- | --- | --- | --- |
| No fault | 46 | 62 / 222 / 389 | 389 | 705 |
| The busiest log's middle pauses | 45 | 145 / 1,311 / 2,277 | 2,277 | 1,417 |
| Another middle stutters | 44 | 66 / 268 / 393 | 393 | 741 |
| The busiest log's head freezes | 47 | 198 / 942 / 2,245 | 2,245 | 1,745 |
| Another tail and the controller leader crash | 49 | 471 / 3,506 / 6,259 | 6,259 | 1,540 |
| All clients reconnect | 877 | 483 / 3,473 / 5,767 | 5,767 | 2,458 |

## Open at full size, worst first

1. Waits of 300 to 480 ms occur without an injected fault, and a delivery took 844 ms just after the step to peak. Hosts stole over a core from 38 machines.
2. There were 43 epochs at peak, of which 29 followed no injected fault. One starved node was recruited twice for the same log.
3. Three planned moves for balance happened at peak.
4. The median is 25 ms, of which a sparse link's coalescing can take 20.
