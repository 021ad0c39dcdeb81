# `--from` dropped the layout of a file with blocks

**Found by** a model tester.

**How it showed.** With a free layout and most gates in blocks, the same input went from 28 gates to 39.

**Cause.** The proof was sought by the input with its blocks opened, but was made with them kept.

**Fix.** It is sought by that form first.

**Cost.** Such a file is lowered once more, if there are earlier proofs.

**Tests.** `test_the_layout_of_a_file_with_a_large_block_is_carried`.
