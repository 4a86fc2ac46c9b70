# Fuzzing

One run of 60 s for each parser with Jazzer 0.30.0, on one core of a shared machine. A target fails on any exception but
the parser's own error type, on a hang and on exhausted memory. The storage files' runs are in
[storage-index-and-deduplication.md](storage-index-and-deduplication.md).

| Parser | Test | Inputs | Findings |
| --- | --- | --- | --- |
| Client requests, responses and batches | `CodecFuzzTest` | 1,720,623 | None |
| Peer messages and handshakes | `PeerCodecFuzzTest` | 1,811,603 | None |
| Polls and their replies | `ControlCodecFuzzTest` | 1,829,723 | None |
| Admin requests | `AdminJsonFuzzTest` | 1,916,414 | None |
| The controller's commands and snapshots | `StateCodecFuzzTest` | 1,099,675 | None |
| HTTP paths and parameters | `RouterFuzzTest` | 11,653,677 | None |
| HTTP batches | `BatchParserFuzzTest` | 2,878,464 | None |
| Records of the disk queue | `QueuedEventFuzzTest` | 48,767,737 after the fix | The 29th input, with a valid checksum and a topic longer than its record, threw `BufferUnderflowException` |

Three tests use seeded edits instead of Jazzer:

| Subject | Test | Inputs | Findings |
| --- | --- | --- | --- |
| Values of admin requests, at a controller | `AdminRequestFuzzTest` | 600 for each seed | See [null-config-stops-controllers](bugs/null-config-stops-controllers.md) |
| Archived objects, summaries and documents, at four readers | `ArchiveFuzzTest` | 500 | None. Digests stop each edit before the parsers, so content with a forged digest is not covered. |
| Verdicts that a gateway gets from a node | `CredentialVerdictFuzzTest` | 20,000 | An unknown reason threw `IllegalArgumentException` |

A gateway's other messages are client requests and responses, which `CodecFuzzTest` covers.

Not fuzzed: what libraries parse (HTTP framing, TLS, PEM, credentials, the Raft log, properties files) and workload files.
Configuration files, workloads, HTTP batches and the input of `append` were instead rewritten in 101 ways in which editors
and other systems save them, such as other line endings and byte order marks. Each variant gave the same result or an error.
