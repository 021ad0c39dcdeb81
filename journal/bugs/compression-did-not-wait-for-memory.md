# A client near its memory limit now and then lost a result

**Found by** a developer, when `a_client_that_nears_its_limit_ends_the_job_and_writes_every_result` failed once on a loaded machine.

**How it showed.** One proof of 100 failed with "the history cannot be read or written: out of memory". That repeated in 2 of 19 runs.

**Cause.** That is zstd's error for a refused block. The program's allocator [waits for one](client-outgrew-its-budget.md) while other results free memory, but zstd called `malloc`.

**Fix.** zstd's feature `with-rust-allocator`. **Cost:** none, and proofs keep their bytes.

It was [new threads](threads-took-the-last-memory.md) that had taken the memory.

**Test.** `compression_takes_its_memory_from_the_programs_allocator`.
