# `cluster down` killed an unrelated process

**Found by** a tester of the operator's tools.

**How it showed.** After Ctrl-C during `cluster up`, `down` killed whatever had an old process ID, or failed on an empty `pid` file and
left the later nodes running.

**Cause.** `up` wrote a node's ID only after starting it, and `down` trusted any locked file.

**Fix.** `up` empties the file before the start. On Linux `down` signals only a node that has that very file as its input, and looks
for it if the number is wrong. It goes on past a node that it cannot stop, and also stops nodes that have left the cluster file.

**Cost.** None. On other systems an empty file still makes `down` fail for that node, but it signals no other process.

**Test.** `down_stops_the_nodes_whatever_their_pid_files_say`.
