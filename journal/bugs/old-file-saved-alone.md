# A node restored with the file of a catalogue of one confirmed saves alone

**Found by** a tester of the operator's tools.

**How it showed.** A cluster grew from one machine to five. The first node was restored from a backup, cluster file included. With two others down, `cluster delete` succeeded with the tombstone on that one disk.

**Cause.** By its file the node was the whole catalogue, so it was caught up at once and dropped its peers' messages. Clients took its receipts, and counted its reads as fresh.

**Fix.** Each request to the catalogue says how many seats the caller knows. A node that knows fewer, and fewer than three, refuses it. With three or more it saves on three, and cannot catch up without a peer that tells it of the others.

**Cost.** While a catalogue of one or two is widened, a client with the new file is refused by each old node until that has the file too.

**Test.** `a_node_restored_with_the_file_of_a_catalogue_of_one_confirms_nothing_alone`.
