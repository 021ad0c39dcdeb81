# `cluster up` hung over nodes of an earlier release

**Found by** trying an upgrade without `cluster down`.

**How it showed.** `cluster up` waited, for up to five minutes, and had by then rewritten `cluster.toml`, which the running release could no longer read. Other commands said `NoApplicationProtocol`.

**Cause.** A node that runs and does not answer was taken to be starting.

**Fix.** That refusal of a handshake now reads "it runs another release". `cluster up` asks its folder's running nodes before it writes the file, and fails at once if one gives it.

**Cost.** One more request to each running node. **What failed.** Nothing.

**Test.** `up_refuses_at_once_while_a_node_runs_another_release`.
