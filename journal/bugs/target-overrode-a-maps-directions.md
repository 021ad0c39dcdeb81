# A target overrode a given map's directions

- **Found by** a model that held the passes to the command line's promises.
- **How it showed.** With a two-way `target` and a one-way `coupling`, a swap came back with `cx` both ways.
- **Cause.** The last step, which rewrites kept and unoptimised gates, knew only the target.
- **Fix.** It takes a given list of pairs too. It does not read a map file.
- **Cost.** A gate against the list is turned even if the input had it so.
- **Test.** `test_a_given_maps_directions_hold_on_a_two_way_target`
