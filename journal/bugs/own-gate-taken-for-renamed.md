# A file was refused for a gate called `rz_custom`

**Found by** a tester of the clients, in a fix of this release.

**How it showed.** `gate rz_custom(t) a { p(t) a; }` under `ctrl @` in a fence was refused as a redefinition of `rz`. Release 0.1.0 took it.
The test then showed that an `rxx_redefined` which is exactly `rxx` lost its definition under a modifier, so that the result could not be read.

**Cause.** A result renames a redefined gate with such a suffix, so the reader takes that name for the standard gate with a phase. Files are compared without
that phase, which is [wrong under a modifier](modifier-in-copied-body.md).

**Fix.** A file that is refused after such a guess is read again with those gates as its own, which are compared by their whole definitions.
A `_redefined` gate that no result would have renamed is always the file's own.

**Cost.** Such a file is read twice.

**Test.** `a_gate_with_the_name_of_a_renamed_one_is_kept_under_a_modifier`, seen to fail. It also checks that a changed phase does not match.
