# A circuit in `rx` and `cz` came back in `sx` and `x`

A known issue of an earlier release. Its device has neither gate.

**Cause.** `--rules auto` had one library for every device with `cz`.

**Fix.** The built-in `rz-rx-cz` lists the basis in those gates, and spelling has its needs for `rx` too. They turn only by π/2 and π,
since some devices take no other angle. Merging `rx` freely was not chosen for that reason.

**Cost.** One more image in the program. An `rx` by another angle comes back as five gates, if a two-qubit gate is removed.

**Test.** `a_device_with_rx_and_cz_gets_those_and_only_quarter_turns_about_x`.
