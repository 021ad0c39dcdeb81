# On NFS a result's lock did not lock

**Cause.** The lock's file was opened only for reading, which NFS refuses for an exclusive lock, and any error but "would block" counted as success. The file of rewrites used the same lock.

**Fix.** The file is opened for writing, with write permission for whoever may write in its folder, and every error is an error. `optimize` tries a lock before it searches.
`cluster up` locked its folder, which cannot be opened for writing, and now locks a file in it. The locks of the data folder and the `pid` file were sound. An owner of parts that gets no lock only gives up their removal by others.

**Cost.** A file system with no locks is refused as `--out`. Using the file's existence as the lock there lost: it would not exclude a host that does lock, and a kill would leave it held.

**Tests.** `no_result_is_named_without_its_lock` injects the errors with `strace`, under which `d82d189` exits 0. A unit test checks the open flags. No real NFS mount was tried.
