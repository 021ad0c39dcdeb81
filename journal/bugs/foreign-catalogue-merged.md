# Another cluster's catalogue was merged

**Found by** a tester of the operator's tools.

**How it showed.** A node was restored from the wrong backup, which lacked `owner`. All replicas then listed the foreign jobs.

**Cause.** All catalogues have one group ID, and connections did not name their cluster. A damaged title was never written again, so it could not refuse anything.

**Fix.** The catalogue's title names its cluster, and so does each connection. A peer's message names both seats. A damaged title is written again.

**Cost.** Log format 3 for the catalogue, `owner` format 3 and protocol regraft/6. An earlier release's folder without `owner` is refused, with what to do.

**It came back** with the [listing of unlisted groups](restore-leaves-unlisted-groups.md), as a rerun of the tester's script showed: only the catalogue's replica
stopped, and the node listed the folder's other groups. So a folder whose catalogue names another cluster is refused whole. The checksum of each `listing` covers the cluster, so
a foreign group is never started. A folder without `owner` is refused unless its catalogue or all of its listings show that it is this cluster's.

**Tests.** `another_clusters_folder_is_refused_whatever_has_become_of_its_owner_file`, `another_clusters_circuit_is_not_listed_and_a_nodes_own_needs_no_owner_file`,
`another_clusters_catalogue_is_refused_and_left_alone`, `an_old_catalogue_is_not_adopted_without_its_owner_file`, `a_node_of_another_cluster_is_not_reached_even_with_the_same_keys`, `a_damaged_title_is_written_again`.
