# `cluster up` on a copy used the original's nodes

**Found by** a tester of the operator's tools.

**How it showed.** `up` on a copy of a running cluster's folder reported five ready nodes. They were the original's, and `cluster delete`
in the copy destroyed the original's job.

**Cause.** A copy has the same names, keys and ports, and `up` believed whatever answered.

**Fix.** A node tells its process ID, and `up` checks that this process has the folder's data open. The folder records its path. One
that is started elsewhere, or whose nodes answer from another folder, gets new keys and ports. New ports alone would not do: the
original may take them later.

**Cost.** A folder that was only moved gets new keys too. So does [one of an earlier release](up-on-an-earlier-copy.md).

**Tests.** The two on copies in `operator::local`, and `up_does_not_take_a_node_of_another_folder_for_its_own`.
