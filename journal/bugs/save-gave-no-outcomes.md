# `store save` gave its lines no outcome if it could not look its group up

**Found by** a tester of the operator's tools.

**How it showed.** It printed no line and exited with 2 for a group of under five replicas whose nodes were down, for a bare ID while the catalogue was down, and for the bare ID of a deleted job.

**Cause.** The group was looked up before any line was read, and every failure of that counted as bad usage. A bare ID was sought only among the kept jobs.

**Fix.** A failure of the cluster is the outcome of the lines that waited for it, and a later line looks again. The bare ID of a deleted job gives `deleted`, in the reading commands too.

**Cost.** A short list of nodes that all lack the group gives `unknown` and exit 1, as a list of five does.

**Test.** `each_line_has_an_outcome_though_its_group_cannot_be_looked_up`, seen to fail.
