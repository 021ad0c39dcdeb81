# `store export` left its scratch folder on a signal

**Found by** a reading of the export's code.

**How it showed.** After Ctrl-C or `SIGTERM`, a hidden folder with a copy of the result stayed beside the output.

**Cause.** Only a destructor removed it, and the signal ended the process at once.

**Fix.** A task of its own hears the signal, removes the folder and the unnamed files, and exits with 130. It waits while the two files get their names.

**Cost.** None. `SIGKILL` still leaves the folder.

**Test.** `an_interrupted_export_leaves_nothing`.
