# A first `init` that swapped the storing nodes advised `--allow-few-hosts`

**Found by** a reading of the [fix for edited settings](first-init-undoes-settings.md).

**How it showed.** After an upgrade, the hosts file retired the three storing nodes and made three others store. `init` said that it gave no storing machine, and advised the flag.

**Cause.** With no `last-hosts`, `cluster.toml` keeps its `store = false`. The error blamed the hosts file for what the two gave together.

**Fix.** If the hosts file alone gives enough machines, the error says to edit `cluster.toml`.

**Cost.** None.

**Test.** `an_init_with_no_record_that_swaps_the_storing_nodes_says_which_file_to_edit`.
