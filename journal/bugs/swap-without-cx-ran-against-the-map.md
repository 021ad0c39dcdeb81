# A swap ran against the map where the library had no `cx`

**Found by** a model tester. Under a user's library that cannot express `cx`, a `swap` came back as three kept `cx`, one against a one-way map. With `cz` in the library, `verify --coupling` accepted it.

**Cause.** A kept gate may go against a direction where the input's does. But the input was judged as it is lowered, where the swap already is those three.

**Fix.** With such a library the directions come from the file as it is written. An input whose swap would need a kept `cx` against them is refused, with the remedy: define `cx` in the library. `verify` holds kept `cx` to the directions.

**Rejected.** Keeping the swap whole would change how the file is lowered, and earlier proofs that are right with no map would need a reading of their own.

**Test.** `no_swap_runs_against_a_map_where_the_library_cannot_express_cx`.
