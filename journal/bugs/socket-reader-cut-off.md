# A slow reader on a socket got half of the report

**Found by** a tester of the fix for [slow readers](slow-reader-cut-off.md).

**How it showed.** With a socket pair as standard output, as Node gives a child, a steady 8 kB/s reader got cut JSON and exit 141.

**Cause.** Progress was seen in the count of unread bytes, but on a socket that request counts the bytes coming in.

**Fix.** A socket is asked for its outgoing bytes. That count falls only by whole writes, which a later tester showed with a reader of 2 kB/s, so the summary goes to a socket
64 bytes at a time. It costs nothing that can be seen.

**Test.** `a_slow_reader_on_a_socket_gets_the_whole_summary`, seen to fail, and `a_reader_that_takes_small_pieces_from_a_socket_gets_the_whole_summary`.
