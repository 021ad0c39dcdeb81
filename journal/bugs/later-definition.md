# A later definition changed an earlier call

**Found by** a tester of the reader's fixes.

**How it showed.** A loop called the built-in `sxdg`, and the file then defined its own with another phase. The result ran the file's gate in the loop, and `verify` gave a wrong `global_phase`.

**Cause.** A result has its definitions at the top, and the file's own stood in for every use of the standard gate.

**Fix.** Such a gate is written as `sxdg_redefined`, which reads back as the standard gate with a phase. The same holds if a definition, even its own, has called the
standard gate. Braket's built-in gates never use the file's definitions.

**Cost.** An input's own gate whose name ends in `_redefined` is compared with the standard one.

**What failed.** The suffix `_custom` would change how released inputs with an `rzz_custom` are lowered, and so refuse their proofs.

**Tests.** `a_later_definition_leaves_earlier_calls_alone`.
