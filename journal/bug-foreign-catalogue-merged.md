# Another cluster's catalogue was merged

**Found by** a tester of the operator's tools.

**How it showed.** A node was restored from the wrong backup, which lacked `owner`. All replicas then listed the foreign jobs.

**Cause.** All catalogues have one group ID, and connections did not name their cluster. A damaged title was never written again, so it could not refuse anything.

**Fix.** The catalogue's title names its cluster, and so does each connection. A peer's message names both seats. A damaged title is written again.

**Cost.** Log format 3 for the catalogue, `owner` format 3 and protocol regraft/6. An earlier release's folder without `owner` is refused, with what to do.

**Tests.** `another_clusters_catalogue_is_refused_and_left_alone`, `an_old_catalogue_is_not_adopted_without_its_owner_file`, `a_node_of_another_cluster_is_not_reached_even_with_the_same_keys`, `a_damaged_title_is_written_again`.
