# Who may create an archive, and who may write to it

## Problem

An unmounted directory looked like an empty archive ([bug](bugs/unmounted-archive-counts-as-empty.md)), and a drill could write to production's ([bug](bugs/drill-writes-to-archive.md)).
A marker at the root solves the first only if nobody creates it below the mount point. The options were compared by reading; only the chosen ones were built.

## Who creates the marker

| Option | Verdict |
| --- | --- |
| An archiver, for a log without a verified offset | After an adoption or `--reverify`, and for each new topic, the log looks new. |
| `topic set-archive` | The operator's machine needs no access to the store so far. Under `sudo` it would also create directories that the archivers cannot write. |
| A new command | Every documented procedure would need another step. |
| A flag in `ArchiveSettings` | The catalog and the archive store that record, so a backup would bring the flag back. It also needs version 5. |
| **An archiver, while the controllers know the URL as new** | Chosen. `set-archive` with a URL that no topic has records the digest `new` in one log's progress, and the first report at that URL ends it. Lost state means "not new". 1.2.0 stores and ignores the value. |

Controllers from a backup can still have the value. Their logs wait for the store after the adoption, so only the job of an active log creates the marker.
The marker is `conditional-write-test`, which 1.2.0 wrote before any entry. A copy without it is accepted if it has topics.
What remains: a volume that is unmounted when its URL is first set cannot be told from a directory that is meant to be the archive, unless [`/etc/fstab` lists it](bugs/archive-unmounted-at-start.md).

## Who writes

The proposal was one owner for each topic name, which `archive resume` replaces. That command would need write access, a drill could add other names, and a drill of 1.3.0 could claim the archive of a cluster that still runs 1.2.0.
Instead the same record decides. A cluster for which the URL is not new has written there, or has resumed it, and registers under `writers/`. One for which it is new needs an empty archive or its registration.
Archives of 1.2.0 thus need no step, even if two clusters share one. The former cluster is not fenced after a resumption, as before.
