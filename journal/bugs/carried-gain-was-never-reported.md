# Carried gain was never reported to control

**Found by** a new test, on overloaded cores, in its first run.

**How it showed.** On a cluster with no search thread, `status` showed the input's count for a minute, though the carried diffs were saved.

**Cause.** An owner checks what is carried while it saves that. If the first round took over half a second, the reporter found a cheaper graph with no round, which cannot be reported, and took it for done. Only a further gain woke it.

**Fix.** The reporter waits for the first round. It costs nothing.

**Test.** `a_fetch_that_stands_in_for_a_dead_owner_tells_carried_gain_from_new` meets it only on a slow machine. The cause was found by reading.
