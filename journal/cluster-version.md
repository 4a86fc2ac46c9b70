# Rolling upgrades

## Problem

Release 1.1.0 could only be reached by stopping every server, and directories converted at the first start. Two experiments with one changed
class showed why the next release would be the same: one more field in a `Command` made the unchanged controllers exit, and one more option bit
made a node's HTTP append to an unchanged head fail for good.

## Decision

The controllers commit one cluster version. It is in the catalog, so nodes store it, and it survives the loss of the controllers.

| Question | Options | Choice |
| --- | --- | --- |
| How a writer stays readable | A second set of records for each version; a writer that drops new fields; a default value that is omitted | The default value. Dropping a field silently would lose a decision, so any other value at the old version throws. One annotation serves the JSON codecs, the refusal of admin requests, the simulator and the schema test. |
| State for existing topics | Planned changes in the finalizing decision; changes derived while one small change is applied | Derived. A large decision has several commands, and its first ones would be in the new format while the version still allowed a rollback. |
| A node that is down | Trust its last poll; refuse | Refuse. It may be a paused process of the old release, which would resume with its roles. |
| A backup from before the finalization | Raise the version inside the adoption; raise it before | Before, as a decision of the halted leader. The adoption's own planning depends on the version. |
| Empty controllers and old nodes | Lower the version in the adoption; never lower | Never. The controllers' log already has commands of the new format. The adoption's preview says that it finalizes. |
| Client options | The gateways ask for what the version allows; the node grants, and the client falls back | The second, because a device cannot know the version. It costs one more handshake with each node of 1.1.0. Later releases need no fallback, since nodes now ignore unknown bits. |
| Directories before 1.1.0 | Wait for a current controller before converting; refuse only when an old one answers | The second. With every controller down, the upgrade is the documented full stop, and nodes may start first. |

## What failed

- The granted options were first a trailing field of `Welcome`. The property test for truncated frames showed that a cut frame then decodes as a valid
  older one, so that form has a frame type of its own.
- The annotation rule assumed that nullable components decode in admin JSON. They did not, and the first such field broke `topic list`.
- The list of formats was incomplete: credentials are one too. A new action joined the unrestricted permissions, after which 1.1.0 refused
  such a token as malformed, and an old member credential no longer equalled them. No annotation covers that. `UpgradeIT` found it in the first run after the change.
- `UpgradeIT` first used the load of the failover tests. With nine servers on TLS and four cores, half of it took 8 minutes. It checks formats, not speed, so it now sends 300 entries a second.
