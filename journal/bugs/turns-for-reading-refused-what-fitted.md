# Turns for reading failed three kinds of batch that had fitted

**Found by** a tester of [the fix that brought them](texts-read-side-by-side.md).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 16 pipes with `--tries` ran short of memory | A reader that waited for memory gave up its turn and kept its gates, and the next pipe began | No input begins while another waits for memory | `pipes_are_not_all_read_at_once_on_a_budget_of_tries` |
| One file under a lease kept the others unread | It held its turn for memory while `open` stalled | A file gives its first byte before it takes one | `a_large_file_that_cannot_be_opened_yet_keeps_no_memory_from_the_others` |
| 450 MiB of text with few gates was refused under 900 MB | Its gates were guessed from its size | Only the text must fit. Reading stops at the gates that fit beside it. | `a_long_file_of_few_gates_is_read_in_a_batch` |

**Cost.** Such files are opened once or twice more.

**Left.** A file that stalls after its first byte still keeps its memory from the others: `known_issue_a_file_that_stalls_halfway_keeps_its_turn_for_memory`.
