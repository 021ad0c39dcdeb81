# Uniting search, extraction, stewards, rounds and repair

*The release* is `bfebd4b7`, and *the fleet line* is `296f3b10`. `tests-3.tsv` names the successor of each test that went. Those that are less strict say so.

## Ported

| Fix | How |
|---|---|
| The best depended on the order of arrival; merges crowded out contenders; a review never ended | By hand, into `extractor/{offering,weighing,settling}.rs`, beside `Refusal::Depth`. Both calls of `allowance.note` are there. |
| Routed circuits ended stale | The release's `drop_backlog`. The fleet line's rule of no review until a new diff is gone. Diffs that wait for their depth rest until the next diff. They are not forgotten, since tiles would then lose the bound. |
| Proofs outgrew the memory | The release's `spare`, and no `borrow_from`. The fleet line's new provers record through `Recorder`, so they have the limit. Its `rzz` pass builds steps itself, a few for each gate. |
| Like blocks were exchanged; short memory lost carried gain | The release's exact cones, `CarryError::NoMemory` and bound on rotations, in both passes that the bound on depth may need |
| A route's score overflowed; stewards' patience, leases and news | Merged as they were |
| Shuffles and stacks | Both lines had the same fix. |

## Dropped

The release's coordinators, followers of rounds, spares, keepers and records have no counterpart: owners and control do their work. Their promises are shown by `faults::deaths`, `regions::moves`, and `losses` and `cuts` in the scripted simulation.

## The missing lines

Three in these crates are missing, all in `carry`, and each is there in other words. The rest are in files of the old design. Reading those, porting their tests and running their scripts found four promises that the new design lacked.

| Promise | Outcome |
|---|---|
| The best outlives a whole group and then its follower | [Fixed](../bugs/a-lost-group-left-its-owner-the-only-holder.md) |
| Five deaths 30 s apart lose nothing | [Fixed](../bugs/deaths-in-turn-outran-repair.md) |
| The next round has every confirmed diff | [Fixed](../bugs/late-diffs-miss-the-next-round.md), but for diffs that a cut has parted |
| Three deaths and two restarts at once stop no group on eight machines | Open: control waits |

[Deaths of owners](../bugs/reclaimed-owners-failed-a-circuit.md) no longer fail a circuit.

## Checks

- With 2M tries on 35 circuits of 20,084 two-qubit gates, the fleet line and the union both left 9,092 with one seed, and 9,067 with another. No timed run was compared.
- With the fixes taken out, the tests in `regions::reclaimed` failed, and so did six in `losses`. The tests of depth's backlog and of deaths in turn in control were not run without theirs. The script of the second failed before it, and holds now.
- `replicas_that_can_never_catch_up_still_hand_on_what_they_hold` has 13 machines where the release had 8. On 8 it depends on which node is no voter, so the known issue has 7.
- `a_saved_input_is_not_called_missing_on_the_word_of_replicas_that_are_cut_off` failed in 2 of 20 runs, with a right save: its replicas had caught up over their own connections. They are now cut both ways, except from the leader.
- Run 20 times: the owner's new tests, `faults::deaths` without its two longest, the star partition, and the best so far of pieces. Not run 20 times: `regions::moves`, `regions::reclaimed` and those two. The scripted simulations repeat exactly.

## Changelog

- A group that loses its majority keeps its ID, and gets back all that its absent replicas had saved, even diffs that evict others. A move is no longer counted in `rounds`.
- Deaths in turn no longer add up, for any group or for control, and a group takes saves after a third death.
- `fetch` gives the reported best of a circuit that has failed, and the best so far of a circuit in pieces.
- A result is final at its deadline even if a steward has not weighed its last diffs.

## Upgrade steps

- A group that loses two machines at once is copied after `--repair-after`, one minute by default, where it got a spare after about 20 s. Set that lower if machines are lost more often than they reboot.
- `status` lists no spares, and has no `spare_of`. Go by each group's `replicas` and `ready_replicas`.
- If a majority of control's voters die or restart at the same moment and several stay away, start those or run `cluster recover`. Until then no group is repaired.

## Open

- Three deaths and two restarts at once among seven voters left a group unread. That is [closed](../intact-disks.md), unless the two have rebooted.
- A final result lacks the confirmed diffs that no steward has weighed by its cutoff. `a_job_whose_extractor_is_paused_at_its_end_is_final_all_the_same` shows the ending.
- The fifth slow steward in a row stays for over 5 s: `known_issue_the_fifth_slow_steward_in_a_row_stays_for_over_5_s`.
- The best of many rivals for spare T gates depends on their order: `known_issue_the_best_of_many_rivals_for_spare_t_gates_depends_on_their_order`.
- If one piece fails after it has reported gain, its circuit ends stale without that gain. No test.
- `optimize` writes nothing for a circuit that fails after a best was reported, and names `fetch`. No test.
- `carry_layout` takes a lack of memory for a layout that does not fit. No test.
