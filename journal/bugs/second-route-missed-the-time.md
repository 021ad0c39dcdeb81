# A large circuit in `rzz` got no result in a short `--time`

- **Found by** a tester of the connectors.
- **How it showed.** 117,000 gates that need one swap, with `--layout free --time 4s` on a busy machine: "--time ran out before it was read". The same circuit in `cx` got a result.
- **Cause.** The second route, which leaves the `rzz` whole, reads the file several times and cannot be cut short. It began whatever time was left, though a placed circuit was in hand.
- **Fix.** A circuit of over 20,000 gates gets it only if eight times as long is left as the check of the first route took.
- **Cost.** Otherwise its `rzz` are lowered, with a warning.
- **Test.** None in the suite: the window depends on the machine's load. At a load average of 180, with 1, 1.5, 2, 3 and 4 s, the tester's script got no result before the fix. With it, 1 s still ran out in reading and 2 s in writing. Each is one run.

The same tester found three more faults of such routes. [One is fixed](layouts-count-omitted-kept-calls.md). No fix has been tried for `known_issue_a_rerun_sets_aside_a_cheaper_route_of_rzz` and `known_issue_rzz_beside_a_lowered_rccx_are_doubled`.
