# The measurements of release 1.2.0

The performance page cited about 15 commits, so it was to be measured again on one. [measurements-before-1.2.md](measurements-before-1.2.md) has the former page.

I guessed that a run costs its load plus 12 s. It costs 20 to 50 s more, for the start, the history check and the deletion, so half an hour did not cover all workloads.
Hence the short variants, and these builds:

| Section | Build |
| --- | --- |
| Failover, cost and latency, restarts and slow members | `def701d9`, the release but for a fix of the client's watchdog and tests |
| Storm, sites | `cd4e6e4c` |
| `many-logs.json`, the copy, the single run of `measure-overload` | `c7bcc907` |
| The series of `measure-overload` | `5c79e055` |
| HTTP, the disk queue and stock Kafka clients | `f0270ea9`, or its changes on `c7bcc907` |
| The archiver with `random` | `138a817a`; the other figures of the archive are older |

## What went wrong

- `sites-delay-short.json` first ran at 40,000/s. The generator was up to 2.9 s late and the worst append took 3.1 s, on a contended host. The rate was halved after that run.
- At `c7bcc907`, on 8 quiet cores, a head with a narrow link to its clients kept its role: p99 1,425 ms, where `429763ad` had 5 ms. `0e72d5d1` changed that handover.
- On 16 cores of a busy machine with 24% steal, `gray-failures-short.json` had a p99 of 104 to 365 ms without a fault. For the narrow link, `def701d9` had 741; 897; 545 and 1.1.0 had 138; 276; 245.
- A paused middle costs 50 to 56 ms against 30 to 36 in 1.1.0, and a crashed head 74 to 81 against 33 to 72. The causes were not traced.
- In the one quiet run of `def701d9`, the narrow link cost a p99 of 9.5 ms. But a slow disk cost 43 and a slow link 53, where `c7bcc907` had 8.4 and 7.3, and the member with the slow link was replaced only after 4 s. `rolling-restart-short.json` ran beside it on the same disk. This may be a regression; it was not traced.
- Not repeated: `300-processes.json`, `replacement.json`, `measure-isolation`, and the restart of all servers.
