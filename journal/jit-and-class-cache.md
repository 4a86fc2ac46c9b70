# The class cache kept the append path out of the optimizing compiler

**Problem.** The core loops used 29 µs an append, far more than their code explains, and the profile was flat. The flat profile
had been read as "no method is worth optimizing".

**How it was found.** async-profiler with frame types showed most Java samples in C1 code after 25 s of load, while the compiler
queues were empty. `jcmd Compiler.codelist` then listed 3,539 methods at tier 1 and 198 at tier 4. Java 25's ahead-of-time cache
records method profiles as well as classes, and the training run has `-XX:TieredStopAtLevel=1`. A server replayed "tier 1" as
the final tier of every method that the training had run.

Wrong guesses first: the JIT was still warming up, and the guest's scheduler was at fault. An earlier comparison of collectors
was also misread, because ZGC probably could not use the cache and so had C2, while the serial collector had not.

**Options.** Training with C2 would record a light run as if it were the real load; it was not tried. `-XX:-AOTReplayTraining`
keeps the classes and ignores the profiles, and was chosen (`2b90efe`).

**Gain by itself.** Commit `61a10db` with and without the flag, alternating, 150,000 appends/s for 5 s with the full check, on a
32-vCPU VM with one disk whose host was busy:

| | CPU µs per append | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Replay | 78, 82, 81 | 23, 31, 16 | 88, 518, 57 |
| No replay | 69, 71, 69 | 16, 11, 15 | 95, 52, 75 |

The CPU gain is confirmed, and the p99 is within the noise. The cost is that a cold process now passes through C1's slower
profiling tier.
