# `generate` missed a file that its caller had open

**Found by** the tester of the fixes, a model.

**How it showed.** `generate --out /dev/stdout --force` exited 0 and wrote nothing to a standard output that was a file with no name. It left a file `#6422594 (deleted)`.

**Cause.** [Writing files whole](killed-write-left-part-of-a-library.md) followed the link in `/proc` and renamed a new file to its text. Even with a name, that is another file than the open one.

**Fix.** A path that leads through `/proc` is written to, as a pipe is. Such a file cannot appear whole.

**Test.** `generate_writes_into_the_file_that_its_caller_has_open`.
