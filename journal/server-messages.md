# The encoding of messages between servers

## Problem

The messages of 1.0.0 were positional, with a hand-written writer and reader for each record. A new field in a nested record
needed a new protocol version, so no release could be rolled out node by node, and three places had to agree.

## Options

Only the chosen one was built.

| Option | Weakness |
| --- | --- |
| Generated Protocol Buffers classes | A second set of types beside the records, with hand-written conversions in both directions, and a copy of each batch. |
| Jackson with CBOR or Smile | Field names in every message of the append path. |
| The Protocol Buffers encoding, derived from the records | Chosen. The order of a record's components is part of the format, which a test pins. |
