# The `--rewrites` file outgrew its reader

**Found by** the tester of nights. After four or five nights in four gate sets the file had over 64 MiB, and every later run exited with 2.

**Cause.** Writer and reader each had a limit of their own. The writer left 512 KiB for lemmas, where those of a device's library take 1.2 MB. The reader's limit was just four libraries' worth.

**Fix.** There is one limit, and the writer measures the lemmas. The reader takes twice as much for each built-in library, so a file that has already grown opens, and is cut down when it is saved.

**Cost.** The lemmas are listed twice for each save, not timed. A device's library keeps about 5% fewer bytes of rewrites.

**Test.** `a_file_past_64_mib_opens_and_is_saved_with_16_mib_for_each_library`, seen to fail.
