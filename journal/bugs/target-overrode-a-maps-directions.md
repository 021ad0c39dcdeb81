# A target overrode a given map's directions

- **Found by** a model that held the passes to the command line's promises.
- **How it showed.** With a two-way `target` and a one-way `coupling`, a swap came back with `cx` both ways.
- **Cause.** The last step, which rewrites kept and unoptimised gates, knew only the target.
- **Fix.** It takes the given pairs too. The first fix left out map files. Their pairs are their numbers outside comments, two at a time; the program still judges the syntax.
- **Cost.** A gate against the list is turned even if the input had it so.
- **Test.** `test_a_given_maps_directions_hold_on_a_two_way_target`, `test_a_map_files_directions_hold_on_a_two_way_target`
