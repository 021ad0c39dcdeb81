# One gate against a map dropped its directions in silence

- **Found by** a model that held the passes to the command line's promises.
- **How it showed.** With the map `0 1` and a kept layout, `cx q[1],q[0]` came back as it was, with exit 0 and no word.
- **Cause.** Such a gate is taken to show that the map [has no directions](map-without-directions.md). The manual says so, but a run did not.
- **Fix.** A warning names each such input, and Python raises it as a `RuntimeWarning`. A free layout and a Qiskit target turn the gate, and so get none. The rule itself stays.
- **Cost.** A two-way map that lists each pair once gets a warning for each input, until it lists both orders.
- **Tests.** `a_maps_directions_are_not_dropped_in_silence`, `test_a_pass_warns_just_if_its_result_may_go_against_the_map`

The two files cannot tell a two-way device with a list of edges from a one-way device with an input that it cannot run. These were weighed, and not coded:

| Option | Why not |
|---|---|
| Always turn the gates | The manual allows a list of edges. Its users would get up to four more gates for each `cx` against the order, so results worse than their inputs, and none under a library that cannot turn. |
| Refuse the input | The same users would get no result. |
| Drop only that pair's direction | The result still would not run on a one-way device. The other pairs already keep the directions that the input has on them. |
