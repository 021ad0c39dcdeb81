# A region was on the very five machines of its input

**Found by** a model tester. On 8 and 9 idle machines they were the same five in 18 of 18 placements. Their loss took the input too, so an owner that lived had nowhere to save its copy.

**Cause.** Placement prefers five nodes that already share a group.

**Fix.** If a region's five are all of its input's, one seat goes to another node that lies as well among the zones.

**Not chosen.** To keep all five apart would put every region of a small job on the four other machines of nine. One holder of the input is enough for a successor.

**Left.** A later repair may bring the two together again. Six machines that are lost at once can still take both, and five can take the replicas and the owner.

**Cost.** A few more sets of five nodes are in use.

**Test.** `a_region_is_not_on_the_five_machines_of_its_input_if_there_is_a_sixth`.
