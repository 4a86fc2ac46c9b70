# The drain after an outage on one core

`measure-overload` confines four nodes to one core. These runs had three more cores of a shared 32-core virtual machine for the generators, with TLS and syncs. **The target of 10 s is missed.**

## Where the time goes

CPU time of the nodes' threads while the backlog drains, from `/proc` and async-profiler:

| Threads | Share of the core | Work |
| --- | --- | --- |
| Core, client loops, writer | 45% | Mostly the 7,000 new appends a second |
| JIT compilers | 23% | Still that much 15 s after the outage |
| Handshakes | 22% | About 2.1 s for an estimated 3,450: TLS 42%, accepting and setting up 21%, the credential 15% |
| The benchmark's fault switches | 4% | |

The drain ends when the handshakes do. I had expected resends, lookups and refusals, but only about 5,000 appends are resent, and the background threads take 2 to 4%.
Handshakes and backlog need about 2.5 s of the core. New appends leave about 60% of it, so the limit is 4 to 5 s, and about 7 s beside the compilers.

## Options

| Variant | Drain, s | Verdict |
| --- | --- | --- |
| 7892a5a0 | 10; 11; 11 | |
| With the [new late reports](late-client-reports.md), as landed | 11; 12 | No gain. Earlier builds of them: 11; 14; 14; 14; over 16. |
| The optimizing compiler at nice 10 (270f2f50) | 8; 7; 11 | **Reverted.** In 2 of 5 runs, one of them through gateways, a node fell silent for 70 to 150 ms and left its chains, which no other run showed. I suspect a preempted compiler thread that holds a lock or delays a safepoint. |
| At nice 4 | 11 | One run; not pursued |
| No uncommon traps | 16 | The compilers were as busy |
| Thresholds of the optimizing compiler times 5; 20 | over 16; over 16 | On a noisy machine. The compilers still took 15%. |

A cache of verified credentials could save at most 15% of a handshake, and was not built.
In about half of the runs heads moved at the start of the outage, probably because the saturated nodes apply the fault at different times. That triples the resends.

In the simulator most of the backlog is gone after 7 s, and the busiest devices wait until their windows reopen. Reopening at 80% of the peak delay, up to 2 s, lowered the worst wait of the tenth second from 2.1 to 4.3 s to 1.1 to 1.8.
It allows a longer standing queue, and was not kept. `SaturationScenarioTest.drainsTheBacklogOfTheBusiestDevicesWithinNineSeconds` is the expected failure.

## Twice the saturation rate through gateways

Four nodes on one core, two gateways and 400 devices with 8 logs each, one run: 28,000 appends/s for 10 s gave 13,600 acknowledgements a second, and the drain 13,300. No member was removed.
The median was back below 0.2 s about 9 s after the load had fallen to 6,000/s, and the busiest devices finished after 17 s. Their waits last as long as the overload, because above 0.5 s of queueing all streams get equal windows.
