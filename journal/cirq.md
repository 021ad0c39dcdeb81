# Cirq and Qualtran

**Problem.** Cirq's `to_qasm` fails on Qualtran's 4-bit adder, and plain OpenQASM loses which ancillas are clean. A user had to write an exporter.

**Choice.** Cirq goes through the same exchange as the other two passes. Gates are mapped by their class, with their exact phase. Others are not decomposed, since Cirq's decompositions need not keep the phase.

A bloq is walked by its own decomposition, with each distinct bloq decomposed once. `And` is written in three `cx`, which is its meaning on a target that is 0. Lowering a 16-bit modular multiplier takes 2 s for 54,520 operations. A 1,024-bit adder took 15 s on a busy core.

**What went wrong.** `TwoBitCSwap` has neither a decomposition nor a Cirq gate, so it stayed as a fence until it was named.

Qualtran 0.7 cannot be installed beside the other test dependencies, so CI installs it with only the two that it imports.
