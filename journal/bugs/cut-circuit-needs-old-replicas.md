# After a cut circuit had moved, `fetch` still needed old replicas

**Found by** a tester of the core. Three of eight nodes died, both regions moved, and the job ended well. Once the other two old replicas had restarted, `fetch` wrote nothing.

**Cause.** Only the groups that were being searched got spares. A cut circuit's own group holds its frame and the order of its input, and the proof leads through every earlier round's regions.

**Fix.** Before a move, its client or node calls the roll of every group that the way to the current round has left (`Rounds::left_groups`). Each that is out of reach gets a
spare, from any replica that answers.

**Cost.** A move takes those copies longer. It goes on without one for which no replica can tell the way, since waiting would not bring that back.

**Tests.** `a_client_moves_all_lost_regions_at_once_with_all_that_their_proof_needs`, and the same for `a_node`.
