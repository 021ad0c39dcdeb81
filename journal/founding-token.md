# A token for the first start

**Problem.** Four of five nodes were wiped while the fifth was down. They [founded](founding.md) a second cluster, which listed no jobs and refused the only folder that had them.

The nodes' messages are those of a first start with one late machine. So the difference must be stored somewhere other than a data folder.

| Option | Flaw |
|---|---|
| Always wait for every listed node | One machine in 400 that never starts would need an operator. 0.3.0 needed only five. |
| A mark that nodes leave beside the cluster file | Its absence proves nothing: the example unit cannot write there, and a new image has none. |
| One token in the folder of `cluster init`, never copied | It serves only nodes that share that folder. |
| A token that only clients present | Nodes would never begin by themselves, and a client in a fresh container has an unspent one every night. |
| **A token among the keys, which expires** | Taken. |

Founding with all listed nodes needs no token, unless `last-voters` names others. Founding with two thirds needs it on every node that pledges. Any two sets of two thirds share a node, so the
unspent token of a machine that missed the first start is not enough. A token that its reader could not remove is void, since it may have been used.

I first thought that this was all. But the manual has users copy single key files, and the example unit makes them read-only, so the documented set-up would have waited for every machine.
Its last step is `status --wait`. So that command now vouches for a first start after 10 s, if its own keys have the token.

An earlier release's folder has plainly not been wiped, and that release made no token. So an upgrade needs none.

A tester then founded a second cluster twice: with `status --wait` from a copy of the keys that had never seen the cluster, and with one backup from before the upgrade beside three wiped nodes.
Both times the nodes' own keys had seen the cluster. A missing token could not say so, since it may never have been copied. So a node now also leaves a mark, and one mark overrules both shortcuts.

**What is left.** Within 24 hours of `cluster init`, a copy of the keys that has never seen the cluster still has a good token, and nodes whose keys are read-only or fresh have no mark. The clock only narrows that window, and grants nothing.
If all listed nodes are wiped while the only other members are silent and in no `last-voters`, nothing knows of them.

**Tests.** `wiped_nodes_found_nothing_whether_a_member_answers_or_is_silent`, `wiped_nodes_found_nothing_while_the_unlisted_voters_are_silent` and
`nodes_without_the_token_begin_without_one_machine_once_a_client_that_has_it_waits`.

## A second reading of the mark

| Attack | Outcome |
|---|---|
| All listed nodes are wiped while unlisted voters are down, and no client has written `last-voters` on the founder's machine | It founded a second cluster: the mark counted only if a listed node was silent. The mark now names the voters that its node has heard of, and each pledge says whether any of those, or of `last-voters`, is unlisted. |
| The cluster file is cut down to the wiped nodes | The same, and closed with it |
| The disk is full when the mark is due | It was never written. The node now tries again. |
| An editor adds a line end to the mark | It was void. Only its first line is compared now. |
| New keys are copied over the old folder | The mark stays, and overrules their token. |
| The keys are read-only, or each machine gets a fresh copy, and all listed nodes are wiped | It cannot be closed: every byte that those nodes can read is as at a first start. Voters that run still knock. |
| The same for two thirds, within 24 hours, with a copy whose token is unspent | Likewise. Demanding all nodes would stop a fleet of which one machine never starts. |

Refusing every founding beside a mark was not chosen. Wiping all nodes of a cluster that has never had another voter is how users start afresh, and no disk is left that it could harm.
