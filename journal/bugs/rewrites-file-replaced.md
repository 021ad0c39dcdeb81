# A file of rewrites was replaced without a copy

**Found by** a review of the proof checker, and a tester of the clients.

**How it showed.** A damaged file was cut short without a word, one of another library was lost, a link became a plain file,
and an empty file was refused.

**Cause.** Loading dropped every error, and saving renamed a new file over whatever had the name by then.

**Fix.** A file that held anything unusable is copied to `FILE.replaced-1` with the cause. Links are followed, an empty file
counts as missing, and the file is looked at again before it is replaced.

**Cost.** Each change of library leaves a copy of up to 16 MiB.

**Tests.** The two in `crates/regraft/tests/local/folder/rewrites.rs`.
