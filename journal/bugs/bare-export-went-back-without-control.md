# An export of a stored group went back in silence while control was away

**Found by** reading the code, after a tester, a model, had shown the same with control up.

**How it showed.** A client that reached only two replicas, which lacked some gain, exported less than a fresh read had shown. It was `stale`, but the exit code was 0.

**Cause.** A stale export was compared with control's mark, and control's silence counted as no mark. A stale export also never raised the mark, so a later one could be worse than it.

**Fix.** Reads and exports share one function. An export passes only if control has confirmed that it is no worse than the mark, and has recorded it if it is better.

**The same mistake.** The read of an imported group with spares took its seats from any leader, even a deposed one. It now confirms them as all other fresh reads do, so three former holders
that are cut off give only a stale read. That change has no test of its own.

**Cost.** Without control, `store export` of a group from `store create` writes its files and exits with 1, even if all five replicas answer.

**Test.** `an_export_of_a_bare_group_is_held_to_what_a_fresh_read_has_shown`.
