# A manifest's options were dropped in silence

**Found by** a tester of exports, which is a model.

**How it showed.** `regraft.TOML` was not read. An entry that named a link to a folder of the batch gave each circuit twice, once without its options.

**Cause.** The manifest's name was compared exactly, though endings are not. Files and entries were told apart by their paths as written.

**Fix.** The name has any case. Files and entries go by their real folders, and an entry also holds for what it reaches through a link. Two entries for one folder are refused.
A link to a *file* stays an input of its own, so one circuit can be optimised for two devices.

**Cost.** One more look-up of a real path for each file. Not timed.

**Tests.** `a_manifest_is_read_whatever_the_case_of_its_name`, `an_entry_holds_for_its_files_by_whichever_link_they_are_reached`, `a_link_to_a_file_is_an_input_with_an_entry_of_its_own`.
