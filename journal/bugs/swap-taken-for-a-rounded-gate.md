# The plugin took a swap for a gate that Qiskit rounds

**Found by** comparing the plugin with level 3 on 24 small routed circuits. Two had more `cz`, 42 against 40 and 20 against 19, with a warning that Qiskit's stage "rounds its angles". It did not.

**Cause.** The plugin decomposes each run of gates on a pair twice, exactly and with Qiskit's tolerance, and compares the three coordinates. Where the first is π/4, as in a swap, the third may have either sign, and rounding noise picks it.

**Fix.** The third is compared by its size.

**Test.** Seed 18 of `test_the_plugin_has_neither_more_gates_nor_a_lower_chance_than_level_3`, seen to fail.
