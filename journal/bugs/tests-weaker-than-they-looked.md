# Some tests were weaker than they looked

**Found by** a reading of the history.

| Test | Weakness | What it does |
|---|---|---|
| Three timed tests in `tests/local` | Ran again, with up to 16 times the time, if they were starved (`07b31e4`) | One run, with the first time limit, at the highest priority. A user who may not raise it needs free cores. |
| A table of rotations about Y | Its bound went from 200 CNOTs to 400 (`0538feb`) | 200 |
| Walks under each library | Left out one library as listed, and gates that no move starts from (`c3b643a`) | All six forms must gain a quarter. A second test checks the wins among all kinds of gate. |
| `rules complete` | Its bound came from the library under test (`1ee2bf3`) | Exactly 44 lines. The earlier bound of 40 cannot hold, since the stages need 39 rules. |
| The promise check's first pass | Its yardstick came from the build under test | The better of that and the recent release |

These fixes had no test. Each of the new ones was seen to fail with its fix taken out.

| Fix | Tests |
|---|---|
| `0743205` | `a_circuit_is_not_exhausted_while_a_reported_diff_is_on_its_way`, `a_tile_is_not_called_exhausted_while_an_earlier_harvest_is_on_its_way` |
| `1144b76`, `afdf1aa` | `crates/job/src/client/simulation/crowding.rs` |
| `7e33e13` | `crates/job/src/worker/scheduler/crowds.rs` |
| `da6faea` | `no_trek_begins_on_the_tile_of_a_first_pass_while_others_wait`, `idle_workers_are_a_reason_for_only_so_many_regions` |
| `12be0bc` | `a_region_that_runs_late_takes_the_best_route_so_far` |
| `e1085a4` | `an_attempt_keeps_each_old_gate_once_however_many_steps_it_takes`, `a_large_mirror_that_removes_little_is_not_proved_again_and_again`. Its two other bounds went when mirrors were rewritten. |
| `dda8b44` | `a_shuttle_along_a_sparse_row_keeps_to_what_has_been_read_of_a_dense_one` |
| `19a97e5` | `toffolis_with_no_rotation_on_the_third_wire_are_not_negated` |
| `1755fd1` | `a_period_whose_tidied_gates_miss_rotations_is_not_annealed`, `slices_are_short_enough_to_prove_and_shorter_where_products_are_long` |

Of 1,000 small Trotter circuits, `1755fd1` gives up on 23. Its first pass then ends better on 8 and worse on 14, some of them by three quarters of the gates. Walks get that time, which was not measured.

These promises had none.

| Promise | Test |
|---|---|
| Merge results are as defined; a save after a blackout; a catalogue that is widened under faults | `merges.rs`, `blackout.rs` and `widening.rs` in `crates/sim/tests/scenarios` |
| Real nodes lose nothing in a power cut | `crates/regraft/tests/cluster/power.rs`, which traces their system calls and takes away all that was not synced |
| A region's saved diff outlives two disks | `crates/regraft/tests/cluster/region_faults.rs` |
| An earlier release is refused; a clock may jump | `crates/node/src/cluster/keys/handshakes.rs`, `a_jump_of_the_clock_either_way_is_written_out_of_the_hint` |
| The node's systemd unit runs | `the_node_unit_runs_with_the_files_that_it_says_to_install_and_again_after_a_kill` |

Seeds 4,000 to 11,999 of the simulation passed at `e48429a`, and 20,000 of the widening at `6a96c70`.

**Cost.** About a minute of tests on one core. Two faults of the program showed: [a clock at 1970](clock-at-1970.md) and [panics without a thread](panic-without-a-thread.md).
