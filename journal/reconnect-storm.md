# The reconnect storm

## Problem

In `storm.json` a head crashes and 15,000 clients with three logs each reconnect, at 100,000 appends/s with TLS. The worst wait was 23 to 29 s.
At full size the same event cost 9 s. In both the generators were late by most of that time, so their share was unknown.

## Where the time went

CPU time by thread and second on a quiet 32-core machine, three runs of `7ce79717`. The steady load already uses 24 cores.

| Share | Evidence |
| --- | --- |
| Generator | The first fault invalidated the compiled code of ten processes. Their optimizing compilers took 7 to 17 cores for three seconds, while the threads of the clients got 3 to 12. At full size each load machine made its 9,000 handshakes on one thread, because the sizing considered only a head's failure. |
| Client | About 41,000 connections are needed, and about 120,000 were opened: standby connections after 0.5 to 5 s, and more to search for a route, because every append was late. Each of the 120,000 old ones closed with six packets. |
| Both | Without TLS the worst wait was 4 to 6 s. A handshake took 0.5 ms on the node, and BoringSSL was 40% of the client threads' time. |
| Servers | After the 3 s outage, the clients' reports of lateness arrived and heads handed over. With connections that timed out just then, 49,000 to 164,000 appends were resent. |

The earlier [measurement of handshakes](client-ingress.md#tls-handshakes) had left out the client. Thread CPU time in memory, 3,000 handshakes each, on a shared machine:

| Handshake with BoringSSL | Client, µs | Node, µs | Bytes |
| --- | --- | --- | --- |
| Full, X25519MLKEM768 | 718 | 464 | 4,142 |
| Resumed, X25519MLKEM768 (its default) | 396 | 271 | 3,827 |
| Resumed, X25519 (**chosen**) | 124 | 130 | 1,607 |
| Resumed, TLS 1.2, without a key exchange | 33 | 35 | 746 |

TLS 1.2 would give up forward secrecy. X25519 gives up protection against a future quantum computer, which the JDK's provider, the library's default, lacks
too. Nodes still accept the hybrid exchange.

## Changes

- The client offers X25519, keeps a session ticket for a day, and closes a connection with a reset.
- A slow reconnection postpones standby connections and the search for a route (`HandshakePacer`). A fast one restores the successor's connection within 100 ms.
- A search outside the chain first uses connections that are open. Several silent nodes double the silence timeout.
- Reports of lateness that arrive late themselves suppress handovers, as closed connections do (`ReconnectDetector`).
- The generator has threads for all reconnections, and runs without the optimizing compiler when faults are expected.

The client's changes were not measured apart. An eighth of `storm.json` on two 8-core virtual machines gives the worst wait after the reconnect, in seconds:

| Variant | First machine | Second machine |
| --- | --- | --- |
| Before | 7.4 | 5.1 |
| The changes to client and nodes | 7.3 | |
| Also a generator without uncommon traps, on two compiler threads | | 3.8 |
| Instead a generator without the optimizing compiler (**kept**) | 4.2 | 2.4; 3.0; 2.6 |
| The same, with 512 arrivals in each iteration instead of 128 | | 4.8; 3.3 |
| The same, with 8,192 | 5.6; 4.9 | 4.1; 3.8 |

A tenth of `full-size.json`, on 18 nodes of 4 cores and four load machines of 6, went from 3.9, 3.1 and 3.2 s to 1.1, 1.6 and 1.4 s with 8,192 arrivals, and to 1.4 s in one run with 128. There the
generator's compiler made no difference: 1.3 s with it. A head then spends about 1.1 s on its 2,000 handshakes, with 0.8 cores, beside 0.6 for its own compiler.

## The whole of `storm.json`

Three runs of `6d3063db` on another 32-core machine, not alternated with the first three. The target of 1 s is missed by far.

| | Before | After |
| --- | --- | --- |
| Worst wait in the 3 s from the crash, s | 22.7; 15.1; 24.4 | 5.9; 5.6; 6.3 |
| Worst wait from the reconnect to the outage, s | 22.7; 25.2; 29.2 | 18.7; 21.9; 16.5 |
| Worst wait from the outage of 3 s on, s | 16.3; 18.1; 17.2 | 16.6; 17.7; 16.2 |
| Appends resent after the outage, thousands | 86; 123; 49 | 14; 26; 28 |
| Steady p99, ms | 557; 926; 451 | 2,007; 1,393; 918 |

The machine stays saturated. Without the optimizing compiler the generators' clients take 9 to 11 cores instead of 6 to 7, which made the steady phase worse and
was not visible at an eighth of the size. They stay 5 s late while the standby connections return, at 5,000 to 10,000 a second: a late generator starts its
handshakes late, so each seems quick and the pacing is too short. The waits above 10 s belong to a few percent of the appends, which finish only when the
load ends. From reading the code, these are streams that a refusal had left at a window of one append. `d684eb15` corrects that, and was not measured here.

## Wrong guesses

- That the servers used the JDK's provider, or made handshakes on the threads of appends. Neither was true.
- That a generator should submit every due append at once, as real devices do. A handshake takes five iterations of its thread, and each
  became most of a second long. The backlog ended 2 s sooner, but the worst wait rose. The limit of 128 serves the oldest first.
- That fewer standby connections were the cure. They are what makes a failover free of handshakes, and cost little once they are spread.

## Overload

Sixteen clients offer four times their best closed-loop rate to one log on three 4-core machines, with TLS. On four sets of machines goodput was 91, 81,
95 and 109% of that rate, and a light client on another machine had a p99 of 259, 126, 78 and 111 ms. Its p50 was 33 to 67 ms. A likely cause, not traced: the
sixteen least windows hold 2 MiB, which is that long at these rates, in the tunnel in front of the head. In a first attempt goodput was 107, 112, 89 and 78%, and the light client shared the load machine and waited
up to 6.7 s. That did not recur on a machine of its own, and was not traced either.
