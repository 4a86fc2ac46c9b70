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

The six runs of 5c79e055 on set C are in [performance.md](../docs/performance.md#one-log-on-separate-machines), and all passed. One more run on A did not start, because a gateway was late.

## Answer

Neither reaches 300 ms. Gateways had the shorter wait for a crashed head in five of six pairs, and for a frozen head in four, two of them because of a regression in direct clients. They also add a fault that costs
single devices 2 s. So the choice is open until that is fixed, and no deployment is documented as the better one. The generator took 1.5 cores of each load machine, and was not the limit on A and B.

## What the runs found

- **Waits as long as the freeze** belonged to the few devices that reconnected during it. The client took a head that accepts a socket and stays silent for one with a queue of handshakes
  ([client-backoff.md](client-backoff.md)). No run on one machine had shown that, because their workloads had no reconnects beside a long pause.
- **Detection** fell from 100 to 135 ms to 40 to 90 with the [new policy](failure-policy.md).
- A move of a head that was 50% busy cost its direct clients 541 ms. Such a move now needs 70%.

## Open, worst first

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
