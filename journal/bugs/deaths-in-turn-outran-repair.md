# Deaths in turn outran repair

**Found by** running the script of [an earlier bug](deaths-in-turn-added-up.md) on the united code. The five machines of a group died 30 s apart, with the default minute for repair. A saved diff was lost.

**Cause.** The third died as the first was about to be replaced. A successor then waited until three had been dead for a minute, which was the moment of the fifth death. An earlier run had won that race.

| Option | Outcome |
|---|---|
| Wait less once two are down, as spares did | A zone holds two seats of most groups. So a zone that is cut off for half a minute would have most of the store copied. |
| A shorter default | Every reboot would start copies. |
| **Stop waiting for a holder when another goes well after it** | Chosen. Holders that go together still have the whole time. |

"Well after" is a quarter of `--repair-after`, so deaths 20 s apart never leave a group without its majority.

**Limit.** Two deaths at once, and the other three within the minute, lose the group. A spare was made after about 20 s.

**Test.** `a_group_keeps_its_majority_though_its_holders_die_in_turn_within_the_time_for_repair`.

**A second bug.** The change drew other events in `nothing_goes_back_and_all_is_whole_once_the_faults_stop`. A removed node whose seats in a hidden job had moved stayed their former holder for a day,
or for ever after a succession. It is now forgotten as soon as it has no seat.
With 400 seeds, a succession was also refused if a removed node kept a seat for lack of another. That is accepted now.
