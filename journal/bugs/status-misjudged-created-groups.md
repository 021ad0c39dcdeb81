# `status` misjudged the groups of `store create`

**Found by** the testers of the operator's tools, of the store and of the clients' record, who are models.

**How it showed.** After an interrupted `store create`, replacing three nodes in turn made `status --wait` say that the job had lost data. And it passed when all five disks of a confirmed group
went back to before the group was made.

**Cause.** Nothing in the catalogue said whether the input had ever been saved, so `status` guessed from the disks. A new disk may have held any listed group, and an old one never held it.

**Fix.** `store create` saves one note before it lists its group, and another before it confirms. A group with no input is lost just if the second is there. Groups of earlier releases have neither, and are judged as before.

**Cost.** Two more saves in the catalogue for each `store create`.

**Tests.** `a_created_group_whose_disks_go_back_to_before_it_is_named_as_lost`, `a_failed_create_is_no_loss_after_its_nodes_have_been_replaced`
