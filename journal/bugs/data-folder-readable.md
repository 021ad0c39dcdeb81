# Other users could read the data folder

**Found by** a reading of the history.

**How it showed.** Outside systemd, every circuit and library was world-readable.

**Cause.** Folders and files were made with the default modes.

**Fix.** They and the folder of keys are made private, and old data folders become so at a start. A folder that holds others' files keeps its own mode. Keys still do not expire.

**Cost.** A backup must run as the node's user.

**Tests.** `other_users_can_read_neither_new_data_and_keys_nor_old_data`.
