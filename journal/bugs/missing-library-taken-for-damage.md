# A missing library was taken for a damaged root

**Found by** a tester of the store.

**How it showed.** The only replica with a whole root lacked its library. The circuit came back empty, and fresh.

**Cause.** The root's entry counted as unusable, and a library was asked for only when a peer sent that entry.

**Fix.** The replica stays silent and asks its peers for the library, also for a stranded root. One that has diffs whose root is lost everywhere stays stale.
The simulation then showed a wait with no end for a root that was not saved yet, so a client's batch may supply the library too.

**Cost.** A group whose library no peer has is unavailable until it is put back.

**Tests.** `the_only_whole_root_waits_for_its_library`, `a_stranded_root_waits_for_its_library`, `a_library_that_nobody_has_keeps_the_group_from_answering_until_it_is_back`, `a_group_whose_root_is_lost_everywhere_is_never_fresh`.
