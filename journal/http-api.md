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

## Encoding entries

`follow` was reported at 125 to 153 MB/s, which included a pipe into `head`. With payloads of JSON text, a profile of the encoding thread
showed 49% in Jackson's escaping and 11% in Netty's UTF-8 check, both of which take one byte at a time. Each line also had a generator of its
own. `JsonText` now checks and escapes eight bytes at a time, and the lines of a chunk share a generator.

Three nodes on 24 cores, data on disk, a reader that discards the bytes, no class cache. Old and new ran alternately.

| | `19c206d` | Shared generator alone | Both |
| --- | --- | --- | --- |
| `follow`, 16 B, MB/s of JSON | 168, 228, 155 | 266 | 346, 350, 229 |
| `follow`, 1 KB | 232, 232, 174 | 308 | 387, 458, 375 |
| `follow`, 1 MB | 283, 329, 234 | 335 | 483, 586, 600 |
| A page of 1,000 × 1 KB, ms | 10.1, 12.4, 12.3 | 10.2 | 7.4, 11.7, 9.3 |
| `chainlog read --json`, 500,000 × 1 KB, s | 2.9, 3.6, 3.4 | 2.5 | 2.2, 2.7, 2.9 |

Plain `chainlog read` did not change: 1.2 to 2.3 s, with the JVM's start, for 3 million × 16 B, 500,000 × 1 KB or 400 × 1 MB.

## Details behind docs/http-api.md (1.2.0)

### Limits

| Limit | Value | Beyond it |
| --- | --- | --- |
| Partly received bodies | 256 MiB, or 1/8 of a smaller heap and at least 32 MiB | further uploads wait, and one that sends nothing for 3 s gets 503 |
| Bodies of appends in progress | 3 MiB for each 256 MiB of heap, up to 16 MiB. A log, or a topic for batches without the parameter `log` or `key`, gets half of what is free, or one body. All whose last append took over 2 s share 3/8, and bodies over 128 KiB leave 1/8. | further appends wait, and get 503 after 10 s, or once an earlier one of theirs has had no answer for 2 s; bodies below 1/1,024 of the limit never wait |
| Unsent responses | as for partly received bodies | reads of over 16 KiB wait, a page gets 503 after 10 s, a large batch gets it at twice the limit, and connections that take nothing for 4 s are closed |
