# `cluster init` and `cluster up` could replace keys that were in use

**Found by** a tester of the operator's tools.

**How it showed.** Two `cluster up` at once on a new folder never returned. By reading, `init` also overwrote the keys in a folder that
had lost its `cluster.toml`.

**Cause.** Keys were made whenever the cluster file was missing, and nothing kept two commands apart.

**Fix.** A whole set of keys is kept, and part of one is refused. `up` locks its folder.

**Cost.** After a kill while the very first keys are written, their folder must be removed by hand. The error says so.

**Tests.** `keys_without_a_cluster_file_are_not_replaced`, `several_ups_at_once_make_one_cluster`.
