# The baseline

The tag `baseline` is commit `683bca3407d9`, the first on which `steady.json` was seen to pass.

One run of `bin/chainlog bench --workload workloads/steady.json` on an otherwise idle VM: 32 vCPUs (AMD EPYC), one
virtual ext4 disk for all six nodes, every member syncing, 20,000 clients, 1 KiB payloads, generators on the same VM.
It had no violation and no unacknowledged append.

| Offered/s | Acknowledged/s | p50 ms | p99 ms | Max ms | CPU µs/append | Node RSS MiB | Reconfigurations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | 149,000 | 19.3 | 272 | 791 | 84.3 | 1,103 | 120 |
| 250,000 | 186,000 | 2,490 | 12,700 | 16,300 | 53.4 | 2,291 | 9 |

No fault was injected, so every reconfiguration was unnecessary. Nodes ran the serial collector with a 64 MiB young
generation. An earlier commit, `1594b70` with ZGC and no pretouch, had not finished when its run was stopped at 140 s.
