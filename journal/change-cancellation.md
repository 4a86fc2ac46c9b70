# A final answer for an admin change

## Problem

A command that timed out advised `cluster history`. The leader answers that from memory, so a change could be absent and commit
later. `ChangeCancellationTest.reportsChangeThatCommitsAfterHistoryHasOmittedIt` shows it. That a late commit cannot be prevented is
proved in [operator-3](bugs/operator-3.md).

## Options

| Option | Verdict |
| --- | --- |
| Answer the history only after a commit | The request may still be in a queue or a relay. |
| The same, after the request's deadline | It depends on the cluster time, which can step back. |
| Commit a cancellation of the request id, as an entry of the history | Chosen. It needs no new state. Earlier commands then have an outdated revision, and later ones are refused. |
| Let the failed command cancel by itself | It has just found no majority, and would double its timeout. |

"Never" is true only if the history has every change since the request, so the id contains the revision that its sender read. A dropped
revision or a later adoption gives no answer. A mistyped id would be "never applied", so the id has a checksum.
Raft changes its members outside that history, so `controller replace` advises a repetition instead.

## A lost response

A node closes its client connections when the topic generation changes, as at its first table, so `log resume` after a restart could end with an unknown outcome.
Keeping such a connection open for its pending admin requests would cover only that cause, and a new request could still cross the close. `AdminClient` instead repeats a request whose response is lost,
because the controllers answer a known request id with the first result. `ChangeCancellationIT` drops the response of a deletion in a proxy.
