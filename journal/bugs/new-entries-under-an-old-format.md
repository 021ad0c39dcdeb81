# New kinds of entry under an old format's number

**Found by** reading, and then shown on three nodes.

**How it showed.** `a729cc34` started on data folders in which a later build had undone a deletion. It said "skipping an unreadable entry of the catalogue", and served.
Nothing was lost in that run. But that release cannot heed the entries that undo a deletion, name a spare or record a final result. `--version` said 0.2.0 for both builds.

**Cause.** The catalogue gained those kinds of entry, and the data folder kept its format.

**Fix.** The data folder is format 4, which earlier releases refuse, and the program is 0.3.0.

**Cost.** Going back to 0.2.0 needs a backup from before the upgrade.

**Test.** `each_released_format_of_the_owner_file_opens_and_a_later_one_does_not`.
