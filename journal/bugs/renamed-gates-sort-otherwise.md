# A file with two kinds of renamed gate got no result

**Found by** a tester of the files.

**How it showed.** A file with kept calls of `rz` and of its own `rz`, and a gate `h_custom` under a kept modifier, failed: its result did not read back.

**Cause.** `h_custom` cannot stand for `h` under a modifier, so the file was read again with no such name taken for a standard gate. The input's own `rz` still was one, but the result's `rz_custom` was not, and fences are sorted by those names.

**Fix.** In that second reading, a gate that the result renames is not taken for a standard one either (`Aliasing::Unrenamed`).

**Cost.** Such a gate is lowered by its own definition. An earlier proof of such a file verifies by the released reading.

**Test.** `fences_with_two_kinds_of_renamed_gate_sort_alike`, which was the known issue's.
