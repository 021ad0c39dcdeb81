# A data folder that was moved under its node was made anew

**Found by** a tester of the operator's tools.

**How it showed.** After `mv` of a running `cluster up` folder, all five nodes made empty folders and vouched for each other. The circuit read as empty and fresh,
and later saves were gone once the nodes were started on the moved folder.

**Cause.** A node made a missing folder again by its path, and without its lock. It could not tell a moved folder from a removed one.

**Fix.** The node looks at the lock file that it holds. If that still has a name elsewhere, its replicas stop and say so. Otherwise it takes a new lock.

**Cost.** Two system calls when a replica opens. A move to another file system is a copy and a removal, and needed [another fix](vanished-files-founded-anew.md).

**Test.** `a_data_folder_that_is_moved_from_under_its_node_is_not_made_anew`, in `crates/regraft/tests/cluster/operator/backup.rs`.
