# The HTTP API

## One client, under the node's credential

Passing each caller's credential to a native client of its own would leave all checks to the native protocol. It would also
open connections from every node to every head for each device. The gateway instead has one client with the node's own
credential, and checks the caller with the same `Permissions` class first. `HttpApiTest` checks each endpoint.

The caller must choose the request id. With an automatic one, a retry after a lost response would append twice.

## Timings

`wrk` against one node of 5 on loopback, 3 synced copies, no TLS. One run of 1 to 3 s each, on a 32-core machine that was
shared at a load average of 56 to 78.

| Request | Connections | p50 | p99 | Throughput |
| --- | --- | --- | --- | --- |
| Append 16 B | 1 | 1.5 ms | 4.6 ms | 620/s |
| Append 1 KB | 64 | 3.0 ms | 8.7 ms | 18,600/s |
| Append 1 MiB | 2 | 12 ms | 26 ms | 136 MiB/s |
| Batch of 1,000 × 1 KB | 2 | 16 ms | 53 ms | 109,000 entries/s |
| Batch of 10,000 × 16 B | 2 | 42 ms | 65 ms | 448,000 entries/s |
| Latest offset | 1 | 0.7 ms | 1.9 ms | 1,270/s |
| Read one entry of 1 KB | 1 | 1.2 ms | 5.6 ms | 750/s |
| Read a page of about 4 MB | 1 | 31 ms | 120 ms | 130 MB/s |
| Read a payload of 1 MiB | 1 | 4.7 ms | 9.4 ms | 196 MB/s |
| Follow from offset 0, 1 KB entries | 1 | | | 220 MB/s |
| Follow from offset 0, 16 B entries | 1 | | | 1.7 million entries/s |
| `/metrics` | 1 | 1.1 ms | 5.0 ms | 820/s |

No input size is out of proportion. The widest gap is a page of entries, which is slower than `follow` and occupies the
node's one HTTP thread while it is encoded. It was left as it is; bulk readers should use `follow`.
