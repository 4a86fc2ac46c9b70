# Startup time of commands and local clusters

All figures are from a 32-core virtual machine that was shared with other builds (load average 20 to
60 unless stated), so wall times are noisy.

## Problem

`chainlog latest` took 2.0 to 2.4 s, and every node and controller spent 3 to 4 s of CPU on starting.
Scripts call the command in loops, the system tests start about 100 JVMs, and a local cluster of 300
nodes must be ready within 60 s.

## What was tried

**Wrong guess: class loading.** An ahead-of-time (AOT) cache changed `latest` only from 2.3 s to
2.0 s. The timestamps of `-Xlog:class+load` then showed two gaps of about 0.5 s in which nothing was
loaded and no CPU was used.

**The cause was in the client.** A new session took its creation time as the end of its reconnection
backoff. The caller had read the clock just before, so the first attempt was always skipped, and the
query moved to the next address after its 100 to 200 ms hedge delay, where the same happened. Tests
with a scripted clock cannot see this, because that clock stands still within a call. The fix, made
together with turning off Netty's flight-recorder events, took `latest` from 2.0 s to 0.58 s.

**The AOT cache, measured again.** `TrainingRun` runs three controllers, three nodes and the common
commands in one JVM. Recording takes 9 s and the cache has 75 MB.

| | Without | With |
| --- | --- | --- |
| `latest`, 3 alternating runs | 0.56 to 0.60 s | 0.42 to 0.44 s |
| `cluster status --json`, 3 alternating runs | 0.75 to 1.12 s | 0.53 to 0.99 s |
| `cluster start`, 4 nodes, 1 run | 3.1 s | 1.9 s |
| `cluster start`, 34 nodes, 1 run | 7.6 s | 3.6 s |
| CPU of a node / a controller until then | 3.2 / 6.6 s | 1.2 / 2.2 s |
| Proportional set size of an idle node | 91 MB | 70 MB |

A cache is valid for one JDK build and one set of jars, so the tarball cannot ship it. A checkout
creates it after each build, and an installation with `bin/create-aot-cache`. picocli's Java 5 class
files cannot be cached. Per-command dynamic archives were not tried: they are written when a command
exits, and concurrent first runs would race for the file.

With the cache, 300 nodes, 5 controllers and 64 logs were ready in 29.5 s (1 run, load average 60 at
the start), and the largest node had 145 MiB resident.

A second cache with only the classes of `latest` (24 MB) took that command from 0.63 to 0.74 s down to 0.56 to 0.61 s, in five
alternating runs at a load average above 100. The servers' classes are loaded eagerly from the shared one. The gain does not
pay for a second training run.

## Options that made the cache fatal

With `CHAINLOG_JAVA_OPTS="-Xms64m -Xmx256m"`, `append` exited with "Unable to use AOT cache". I guessed that the heap's size invalidated the cache. It was the script's
own `-Xmn64m`, which left 64 KiB of old generation for the cache's heap objects. The JVM cannot do without those if the cache has linked classes.

| Option | Result |
| --- | --- |
| No cache when the user sets any option | Misses a container's memory limit, and most servers would lose the cache. |
| `-XX:SharedArchiveFile` with the same cache | Equally fatal, and it conflicts with `-XX:AOTMode`. |
| **A cache without linked classes** | The JVM starts without the heap objects. `append --help` took 0.49 to 0.55 s against 0.59 to 0.83 s (three alternating runs of five calls on four shared cores), because no server class is loaded eagerly. `cluster start` took 15.8 and 16.9 s against 14.1 and 14.4 on those cores. |

Classes now load at their first use. In one run each on a quiet machine, a crashed head, a crashed middle and a paused head cost 48, 25 and 115 ms, against 49, 20 and 114 in 1.1.0.

The script also omits `-Xmn64m` if the user sizes the heap, and the cache if the user gives an option of class sharing, which the JVM refuses beside it.

## Large inputs

One run each, including JVM start, on 4 local nodes with every append synced on 3 of them.

| Command | 2,000,000 lines of 7 bytes | 300,000 lines of 1 KB |
| --- | --- | --- |
| `append` | 6.4 s | 2.2 s |
| `append --json` | 9.2 s | |
| `read` | 1.1 s | 1.4 s |
| `read --json` | 2.8 s | 2.4 s |
| `log compare` | | 4.5 s |

The worst gap was the repetition of an `append` whose lines are all in the log. With 2,000,000 lines of 16 bytes it ran at
7,000 to 8,000 lines a second and failed at the command's timeout. Each duplicate cost a search of the hint files, 16 at a
time, and a scan of a batch of thousands of entries. Four changes were measured only together, at 7.6 to 7.7 s for all lines:
the last batches keep an index of their entries, a lookup first guesses that the series continues, the head looks ahead 256
appends, and the client no longer sends lookups of its own (see [client-ordering.md](client-ordering.md)).

## A restart of all servers

The target is 4 s from their start to the first acknowledgement. Six nodes and three controllers with TLS shared a quiet 32-core machine, in three runs each of e15f2134 and ac77ae5e. The two did not differ.

| Step | Seconds | Cause |
| --- | --- | --- |
| Until the servers listen | 2.1 to 3.2 | Nine JVMs start at once, and each node touches 2 GiB |
| The controllers' startup rounds | 0.4 to 0.6 | |
| The election | 0.2 to 0.4, or 1.4 to 1.6 in three of six runs | A pre-vote that the closed startup filter refuses ends Ratis's short first timeouts |
| The halt, until the first new epoch | 1.7 to 1.9 | One second in which nodes that the table lacks can poll, which stays for safety, and the nodes' next polls |

`AdaptiveTimeouts` now keeps the short timeouts until the first real vote request or leader. The worst wait of 400 clients ended 3 s after the new epochs, but their one generator
thread was 5 to 9 s late, beside six warm-ups. That figure therefore says nothing about the servers.

## Open

- Five seconds after their start, the 305 idle processes used 16 cores (load average 150), against a
  target of 2. In an idle cluster of 40 nodes, a node's core thread used 30 ms of CPU a second, in
  about 130 wake-ups, and its compiler threads 3 ms. This was not measured on a quiet machine.
