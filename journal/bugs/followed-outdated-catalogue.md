# A client followed a catalogue that a restored node kept alone

**Found by** a reading of the [fix for such nodes](old-file-saved-alone.md). No harm was shown on a cluster.

**How it showed.** A node whose cluster file knew a catalogue of one refused reads and saves, but answered the call that waits for new notes. A follower could learn notes that only that disk had.

**Cause.** That call did not say how many seats its caller knows.

**Fix.** It does, and is refused like the others.

**Cost.** A change of the protocol. **What failed.** Nothing.

**Test.** `a_node_restored_with_the_file_of_a_catalogue_of_one_confirms_nothing_alone`.
