# Dead workers slowed every takeover, and then kept new nodes out

**Found by** a model that tested the cluster under stress, with thousands of workers under new names.

**Cause.** A dead node stayed a member for a day, and control's timers and its limit of 20,000 went by the number of members.

**Fix.** A node that stores nothing is [forgotten as soon as it is down](../workers-that-go.md). After 1,000 such names, the circuits of a killed leader went on in 7 s, as after none. It had been 24 s.

**Cost.** A worker that was only silent for a while must join again. One that no cluster file lists, and that control does not hear, is not in `status`.

**Test.** `the_state_and_a_takeover_are_the_same_after_any_number_of_workers`, with 22,000 names in virtual time.
