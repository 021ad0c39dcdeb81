# A padded `.gz` was refused

**Found by** a model tester.

**How it showed.** Zeros after its end gave "invalid gzip header", though `gzip` reads it.

**Cause.** The decoder took them for another member.

**Fix.** Zeros after a member are skipped. A `.zst` may also ask for a window of 256 MiB, as an `.xz` may.

**Tests.** `test_a_gzip_file_with_zeros_after_its_end_is_read`. The window has none.
