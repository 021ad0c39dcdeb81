# Some tests of nodes showed less than they seemed to

**Found by** a reading of the tests.

| Gap | Now |
|---|---|
| No test made the clocks of running nodes jump | `a_job_goes_on_while_the_nodes_clocks_jump_by_decades` preloads a small library, which it builds itself, and waits until each node has seen each jump. It fails without the [fix for 1970](clock-at-1970.md). |
| `operator::full` passed in silence where it could not mount a disk | Each test then prints `SKIPPED` and the cause, past the harness's capture. A limit on file size cannot stand in, since nodes go by the room that the file system reports. |
| Four tests had never been seen to fail | Each fails with its fix taken out: `a_disk_that_stalls_outside_a_sync_is_noticed`, `an_old_file_on_two_machines_allows_few_hosts_if_its_names_show_that_it_began_so`, and the two of copying in turns. |

**Cost.** About half a minute of tests.
