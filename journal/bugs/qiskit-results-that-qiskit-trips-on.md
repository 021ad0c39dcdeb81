# Qiskit results stalled `compose`, ended in phase gates, or lost their layout's registers

- **Found by** the testers of the passes and of files, both models.
- **How it showed.** Two results in `cz` with 120 parameters did not compose in 40 s. With 500, `global_phase` gates followed the final measurements. After a move, `initial_layout.get_registers()` was empty.
- **Cause.** The phase went into `p` gates for one library only, phase gates were appended, and the layout was built from bits alone.
- **Fix.** `p` is used whenever no library or target is named, phase gates go first, and the layout gets the registers.
- **Cost.** None known.
- **Test.** `python/tests/test_qiskit_angles.py`, `test_a_layout_keeps_its_registers`
