# Damage to all five logs undid a deletion that two still held

**Found by** the tester of disks and deletions, a model.

**How it showed.** Three logs were damaged in the tombstone, and the other two in one of their own starts. Those two dropped it.

**Cause.** [The rule](../whose-tombstone.md) never excused missing starts in two holders or fewer, since both may be foreign.

**Fix.** It excuses them if the holders, the damaged disks and the new ones are three or more. The deletion may then have been saved, and foreign holders would be beyond the two bad folders that are borne.

**Cost.** A damaged foreign folder beside two more bad ones can unlist a job, which is then set aside.

**Test.** `a_confirmed_deletion_stands` now also takes the starts from the holders.
