# Compressed inputs

**Problem.** Large circuits are kept and sent as `.qasm.gz`, `.qasm.xz` or `.qasm.zst`. Such a file was refused as no UTF-8, and a folder of them held "no .qasm file".

**Decision.** One module of the client opens a path as the text that it holds. All that follows, such as a job's stored input and a proof's IDs, sees only that text. So no format changes, and a result verifies against the file in either form.

Memory and time are shared out by the length of each input, before any is read:

| Option | |
|---|---|
| Take the length from the file's header | gzip has it modulo 4 GiB and for its last stream only, and zstd leaves it out for a pipe. |
| Scale up a sample from the start | A circuit that repeats a long step compresses far better after the first. It would be taken for a small one, and held whole. |
| **Decompress each file once while listing, on all cores** | Exact. It costs a second pass over compressed files, and nothing for others. |

A text of over 16 GiB is refused, as on a cluster. That shows only once so much has been decompressed.

The ending decides, not the first bytes: a folder's files are chosen by their names anyway. Results are not compressed.
Where a folder has `a.qasm` and `a.qasm.gz`, as `gzip -k` leaves it, the second is left out. Such a folder worked before, and would else have been refused for two results of one name.
