# Bugs

One entry for each: who found it, how it showed, its cause, the fix, its cost and its test. Each stands once, under its main cause. The causes are model-labelled.

## Storage and the cluster

### Nobody could decide

Replicas that only add to a set had to agree on an end, a round or a place. Control now decides those.

- [A fresh best was lost when disks were replaced after a closing](best-lost-after-half-closing.md)
- [Deaths among the catalogue's machines add up](catalogue-has-fixed-seats.md)
- [A running client could not follow a move through its spare](client-ignored-spares.md)
- [A job's end shut out saved diffs, and called the result fresh](closed-before-extraction.md)
- [A fresh best went back when a replica started from a closed log](closed-log-with-a-low-ceiling.md)
- [A circuit with a majority and a steward ended stale](closing-waited-for-silent-replicas.md)
- [A final best was confirmed after its client had ended](confirmation-cut-off.md)
- [After a cut circuit had moved, `fetch` still needed old replicas](cut-circuit-needs-old-replicas.md)
- [The last result of an owner that was cut off became final](cut-off-owner-ended-its-circuit.md)
- [Deaths in turn added up](deaths-in-turn-added-up.md)
- [A deletion during a partition stopped a sound node](deletion-in-a-partition-stopped-a-node.md)
- [A deposed owner's old copy passed for the best](deposed-owner-gave-an-old-copy.md)
- [An ended region confirmed diffs again](ended-region-saved-again.md)
- [`fetch` failed after a move while the old group was away](fetch-after-move.md)
- [A fetch in the moment that its job ended could beat the final result](fetch-raced-the-end-of-its-job.md)
- [`fetch` went back during a takeover](fetch-went-back-during-a-takeover.md)
- [`fetch` beat a result that `optimize` had called fresh](final-result-beaten.md)
- [A result was called final or fresh before it was recorded](final-result-was-not-recorded.md)
- [A final result was worse than an earlier `fetch`](final-was-worse-than-a-fetch.md)
- [Five faults of the nodes' spares](first-faults-of-spares.md)
- [A result is lost with the five disks of one region](five-disks-of-a-region.md)
- [A fresh best was lost when four replicas took a closure without the fifth](four-closed-too-early.md)
- [Two jobs could share an ID](job-id-collision.md)
- [A diff that is saved during a cut misses the next round](late-diffs-miss-the-next-round.md)
- [Gain that was saved after a round's cut had to be found again](late-gain-not-carried.md)
- [Notes of fetched results came too late, or were skipped](late-note-beat-a-final-result.md)
- [A late round took the workers off the current one](late-round-wins.md)
- [A selection was called invalid, and then saved](late-selection-called-invalid.md)
- [A spare that is made after a final result beats it in stale reads](late-spare-beats-a-final-result.md)
- [A fresh best was lost when one disk was replaced beside a half-saved closure](new-disk-closed-too-early.md)
- [A move by a node saved no spare](node-saved-no-spare.md)
- [One short disk purged deleted jobs from every disk](one-short-disk-purged-everywhere.md)
- [A group that was placed just after a blackout read stale](placed-before-nodes-had-joined.md)
- [Readers disagreed about a spare that was ahead of its group](readers-disagreed-on-spares.md)
- [A region was on the very five machines of its input](region-shared-its-inputs-machines.md)
- [Regions that were lost together moved one by one](regions-moved-one-by-one.md)
- [Copies and a repair waited for each other](repairs-waited-for-each-other.md)
- [A finished job's result was lost with the catalogue](result-lost-with-the-catalogue.md)
- [After a second move, `fetch` needed the first spare](second-move-strands-spare.md)
- [`store best` could beat a final result, or call an old best fresh](shown-best-beat-the-final-result.md)
- [`store best` went back at a new round, and could beat the final result](shown-best-went-back.md)
- [A cut circuit moved with no spare of its own group](silent-group-gets-no-spare.md)
- [A client could not follow a spare from a selection that the spare lacks](spare-lacks-the-clients-branch.md)
- [A read without control beat the final result](stale-best-beat-the-final-result.md)
- [Reads of a group from `store create` missed its spare, and left no mark](stored-groups-read-no-catalogue.md)
- [On five to seven machines, losing three can stop a group and the catalogue together](three-of-seven-machines.md)

### Silence was taken for an answer

An empty disk, a missing file or a failed read passed for proof that there was nothing more.

- [A region whose disks had gone back was read as fresh](a-region-that-went-back-was-fresh.md)
- [An adopted job had no circuits, and `fetch` exited with 0](adopted-job-had-no-circuits.md)
- [An export of a stored group went back in silence while control was away](bare-export-went-back-without-control.md)
- [`store export` of a created group went back with exit code 0](bare-export-went-back.md)
- [A better selection hid that a round's pick was lost](better-selection-hides-lost-pick.md)
- [After a blackout that one holder missed, its group counted as whole](blackout-made-a-group-whole.md)
- [Carried diffs looked like a lost catalogue](carried-diffs-looked-like-a-loss.md)
- [A replica that was cut off as its job ended passed for whole](cut-off-replica-of-a-finished-group.md)
- [`fetch` goes back beside a deposed owner that has most of the job's files](deposed-owner-with-most-files.md)
- [Four intact replicas never saved, and a wiped one counted at its second start](empty-disk-misjudged.md)
- [An empty selection became a cut circuit's best](empty-group-beats-rounds.md)
- [Replacing a moved circuit's old machines made it unfetchable](empty-group-hides-spare.md)
- [`fetch` misses a copy that was fetched on the other side of a partition](fetch-misses-a-copy.md)
- [A result was final without the diffs of absent holders](final-without-absent-holders.md)
- [A result was final without diffs that an absent holder had](final-without-the-third-holder.md)
- [A firewall around a steward stopped work, or moved the role back and forth](firewall-between-replicas.md)
- [Three former holders still confirm saves](former-holders-confirm-saves.md)
- [A new group that lost two machines was never healed](founders-never-healed.md)
- [A read was fresh though saved diffs were still unweighed](fresh-before-extraction.md)
- [A fresh read passed over a spare that was slow or cut off](fresh-reads-passed-over-spares.md)
- [A beaten answer was called fresh](fresh-without-evidence.md)
- [`status --wait` did not wait for a deleted job's copies](hidden-job-was-not-waited-for.md)
- [A result is `incomplete` though no disk is lost](incomplete-with-no-loss.md)
- [A large cluster places its first groups behind slow links](large-cluster-places-blind.md)
- [The library of a kept job was removed while its folder was away](library-pruned-on-a-guess.md)
- [What was left after five lost disks passed for all](lost-catalogue-looked-whole.md)
- [An empty file `inputs` showed that a disk had never purged a group](lost-marks-were-a-witness.md)
- [A round that had lost every log gave way to a worse one, marked fresh](lost-round-looks-restored.md)
- [A saved parent was called missing while its holders were down](missing-by-a-minority.md)
- [A missing library was taken for a damaged root](missing-library-taken-for-damage.md)
- [A group whose first nodes had all died could not be read without control](moved-group-needed-control.md)
- [A cut circuit without its first round had a fresh best](no-first-round-read-fresh.md)
- [Partitions took the reported best back, for good](partitions-took-the-best-back.md)
- [The repair of a postponed region forgot its absent holder](postponed-region-forgot-its-holder.md)
- [A read error beside two new disks gave an empty circuit as fresh](read-error-beside-new-disks.md)
- [`cluster recover` deleted a circuit's saved diffs](recovery-deleted-saved-diffs.md)
- [A result has no mark after its awaited holder is removed](removed-holder-leaves-no-mark.md)
- [A repair made a group fresh that lacked confirmed diffs](repair-made-a-lacking-group-fresh.md)
- [A job that was had back after restores or purges lacked diffs, and read fresh](restored-or-purged-job-was-fresh.md)
- [`status` called a cluster ready whose results had gone back](results-gone-back.md)
- [A second deletion made a stale job fresh](second-deletion-cleared-a-doubt.md)
- [`status` misjudged the groups of `store create`](status-misjudged-created-groups.md)
- [A job that was had back lacked diffs, and read fresh](undeleted-job-was-older-and-fresh.md)
- [An unreadable disk beside two damaged ones gave an older best as fresh](unreadable-beside-damage.md)
- [A circuit with an unreadable frame had a fresh best](unreadable-frame-read-fresh.md)
- [A fetch that could not be recorded beats a later one](unrecorded-fetch-beats-a-later-one.md)
- [`status` called a group lost that had never held anything](unused-group-called-lost.md)
- [An upgrade imported its jobs from whichever old folder started first](upgrade-imported-from-one-folder.md)
- [Nodes whose files had all gone founded their groups anew](vanished-files-founded-anew.md)
- [`status --wait` passed while control could confirm nothing](wait-passed-while-control-listed-nothing.md)
- [Later diffs stood in for one that was unweighed](weighed-by-count.md)
- [Whole logs passed for new disks, and their group never answered again](whole-logs-passed-for-new-disks.md)

### An old or foreign disk was trusted

A folder had gone back, had missed a restore, or came from a copy of the cluster.

- [A copy from before a whole restore deletes a job again](abandoned-deletion-came-back.md)
- [A node that was down for `undelete` deleted the job again](absent-node-deleted-a-job-again.md)
- [A running client followed its circuit no further after a restore](client-stuck-after-restore.md)
- [Control confirmed a deletion on two disks](control-confirmed-on-two-disks.md)
- [A refused folder that had never voted was given control's log](copy-fetched-a-log.md)
- [A copy that has run apart deletes a job of the original](copy-of-another-history.md)
- [A hung node that woke early in a restore deleted the restored job](early-waking-deleted-a-restored-job.md)
- [After a whole restore, a leader with an empty folder trusted the backup's deletions](empty-leader-trusted-a-backup.md)
- [A final best is beaten after two restores beside an absent node](final-best-beaten-by-four.md)
- [A client followed a catalogue that a restored node kept alone](followed-outdated-catalogue.md)
- [Another cluster's catalogue was merged](foreign-catalogue-merged.md)
- [A foreign folder that looked like an original still deleted jobs](foreign-folders-that-look-original.md)
- [A folder from another history deleted jobs on every node](foreign-tombstones.md)
- [A node of the catalogue that hung through a restore deleted the job again](hung-catalogue-node-deleted-a-job.md)
- [A node that hung through a restore called a live job deleted](hung-node-called-a-job-deleted.md)
- [A whole restore refused the copy that was made last](last-copy-refused.md)
- [Running nodes kept a deletion that the catalogue had lost](lost-deletion-was-kept.md)
- [One or two foreign folders still deleted a live job](missed-restore-deleted-a-job.md)
- [Moved folders or damaged logs undid a confirmed deletion](moves-and-damage-undid-deletions.md)
- [New jobs ended stale after a blackout](new-jobs-stale-after-a-blackout.md)
- [No node moved a lost circuit while the catalogue's reads were stale](no-move-with-four.md)
- [No round began after a restart that one catalogue node missed](no-rounds-with-four.md)
- [A node restored with the file of a catalogue of one confirmed saves alone](old-file-saved-alone.md)
- [Control had no leader, or seemed to have none, though enough machines ran](ordinary-steps-cost-the-leader.md)
- [`cluster recover` adopted the log of an upgrade that had been undone](recover-adopted-an-undone-upgrade.md)
- [A refused folder was changed, now and then](refused-folder-was-tidied.md)
- [After a restore of the whole cluster, nodes were `recovering` for ever](restore-leaves-unlisted-groups.md)
- [A whole restore passes for a blackout](restore-passes-for-a-blackout.md)
- [A whole restore refused a voter that came over 15 s late](restore-refused-a-late-voter.md)
- [Restored founders of a cluster that had grown ran a second control](restored-founders-ran-a-second-control.md)
- [A job that outlived a restore gained nothing more](restored-job-searches-lost-round.md)
- [After a restore, the best was a round that had no proof](restored-round-without-proof.md)
- [After a restore across a move, `fetch` failed for good](restored-spare-is-empty.md)
- [A whole restore refuses a late copy whose vote has moved](rolling-backup-refuses-a-moved-vote.md)
- [A round whose parent a restore had undone was the best, and could not be fetched](round-without-a-parent.md)
- [A folder that `rsync` had restored passed for the original](rsync-restore-passed-for-a-restart.md)
- [After going back, the next upgrade waited for every listed node](second-upgrade-waited-for-every-machine.md)
- [After a whole restore, a replica that was stopped at the start was never listed again](stopped-replica-never-relisted.md)
- [The log of an abandoned group kept its node from being ready](stray-log-kept-node-unready.md)
- [A timer purged a job that no user wanted deleted](timer-purged-a-doubted-job.md)
- [Two folders of a recovered copy were taken for the cluster's](two-recovered-folders-passed.md)
- [Asking for one job back brought another too](undeleting-brought-back-another-job.md)
- [An upgrade from 0.4.0 passed for a restore](upgrade-passed-for-a-restore.md)
- [A whole restore refused the copies of nodes with no vote](whole-restore-refused-later-copies.md)
- [A worker that runs through a whole restore exits](worker-exits-in-a-restore.md)

### Damage was misjudged

A checksum, a failed read or a failed sync led to the wrong repair.

- [After a failed sync, a start acknowledged what was only in the cache](cache-after-a-failed-sync.md)
- [Control's log had no scrub](controls-log-had-no-scrub.md)
- [With two nodes down, one corrected bit ended all saving](corrected-bit-ended-saving.md)
- [Damage to all five logs undid a deletion that two still held](damaged-holders-undid-a-deletion.md)
- [One flipped bit lost a large note](flipped-bit-in-large-note.md)
- [A frame with one flipped bit was lost if it followed worse damage](flipped-frame-after-damage.md)
- [An index with forged checksums passed a start](forged-index-passed-a-start.md)
- [A log with forged checksums passed a start](forged-log-passed-a-start.md)
- [A kill during a group's removal left its folder for ever](half-removed-group.md)
- [One replica's invalid record stopped all its peers](invalid-record-stopped-peers.md)
- [Sectors of 8 KiB looked like damage](large-sectors-looked-like-damage.md)
- [A log that was overwritten in place went on acknowledging](log-overwritten-in-place.md)
- [A last entry that was damaged everywhere silenced its group](lost-last-entry.md)
- [A passing read error erased an intact log](read-error-cut-the-log.md)
- [`status --wait` vouched for logs that were gone](ready-without-its-log.md)
- [A replica whose log was gone stayed ready](removed-log-still-ready.md)
- [A repair could double a log](repair-doubled-the-log.md)
- [A replaced log of control passed for sound](replaced-control-log-passed-for-sound.md)
- [Salvage dropped a diff whose parent only another replica had](salvage-dropped-a-child.md)
- [The scrub read the page cache, so rot added up](scrub-read-the-cache.md)
- [A failed sync did not always stop the node, and a failed read did](stop-judged-by-error-kind.md)

### Only one process knew

What it knew was lost when it died or handed over, or when a command was repeated.

- [A group that was lost whole left its owner the only holder of the best](a-lost-group-left-its-owner-the-only-holder.md)
- [The running circuits of an adopted job end stale](adopted-circuits-end-stale.md)
- [An adopted job lost its `--name` and `--keep`](adopted-job-lost-its-terms.md)
- [Control forgot that an ended round had had absent holders](control-forgot-a-rounds-absence.md)
- [An emptied `/dev/shm` forgets that the cluster was founded](emptied-memory-forgets-the-founding.md)
- [After a takeover, a first pass was made on small tiles](first-pass-on-small-tiles.md)
- [A circuit in pieces lost its gain with control's record](forgotten-pieces-lost-their-gain.md)
- [A frozen owner held up the result](frozen-owner-held-up-the-result.md)
- [`jobs` goes back for a moment after a recovery](jobs-goes-back-after-a-recovery.md)
- [The diffs of a round that a recovery had lost counted in no result](lost-round-did-not-count.md)
- [A circuit whose upload a recovery had lost failed, though it had diffs](lost-upload-failed-a-circuit.md)
- [A new leader starts a postponed job's `--keep` anew](new-leader-starts-keep-anew.md)
- [A recovery with no log of control could not read imported jobs](recovery-could-not-read-imported-jobs.md)
- [A recovery deposed the last holder of a circuit's gain](recovery-deposed-the-last-holder.md)
- [A carried circuit never left a lost group](carried-circuit-never-moved.md)
- [Carried gain was never reported to control](carried-gain-was-never-reported.md)
- [A piece that failed took its gain with it](failed-piece-lost-its-gain.md)
- [An interrupted pass left its job on the cluster](interrupted-pass-left-its-job.md)
- [After a deletion, short jobs were never searched](library-taken-for-present.md)
- [A circuit whose round was lost was searched no further](lost-round-ended-the-search.md)
- [A mover that died left no spare](mover-died-before-its-spare.md)
- [The nightly unit never deleted the job of a killed client](nightly-leaks-a-job.md)
- [A client exited with the last copy of a group](only-a-move-saved-spares.md)
- [A carried circuit lost all new gain with its opening](opening-died-unread.md)
- [A run that ran out of memory left no report](out-of-memory-left-no-report.md)
- [A killed client's unfinished files stayed for good](parts-of-killed-clients.md)
- [A killed `rules` or `generate` left hidden files for good](parts-of-killed-commands.md)
- [After a recovery, a circuit with a final result counted as never sent](recovery-failed-a-final-result.md)
- [A recovery forgets an imported group's spare](recovery-forgets-an-imported-spare.md)
- [A recovery lost a circuit's pieces, and its result was final all the same](recovery-lost-the-pieces.md)
- [Carried gain that the nodes had not taken beat later fresh reads](refused-carried-gain-beat-fresh-reads.md)
- [A repeated `submit --id` compared the wrong terms](repeated-submit-compared-the-wrong-terms.md)
- [A repeated `submit --id` was refused as another input](repeated-submit-was-refused.md)
- [A restart right after a deletion kept the job's library for good](restart-kept-a-deleted-library.md)
- [A circuit whose saving was tried again had two groups](retried-circuit-had-two-groups.md)
- [A job was searched again after its deadline](searched-after-deadline.md)
- [A stand-in reported carried gain as new](stand-in-called-carried-gain-new.md)
- [A stand-in wrote a result that it could not record](stand-in-could-not-record.md)
- [A successor forgot that its layout was carried](successor-forgot-a-carried-layout.md)
- [A successor waited for a search that had ended](successor-waited-for-an-ended-search.md)
- [Wiped nodes founded a second cluster on machines that had run the first](wiped-nodes-forgot-their-cluster.md)

### An answer was taken for progress

A node that answered could not save, search or reach its peers.

- [A circuit whose input was on absent holders hung its job](absent-input-hung-the-job.md)
- [`status` gave no advice when ready replicas shared a machine](advice-counts-replicas.md)
- [What answered but could not save looked well](answers-but-cannot-save.md)
- [A client that could not reach one node never closed that node's groups](client-cut-from-steward.md)
- [A worker that was cut off while it rested idled for 12 s](cut-off-worker-rested.md)
- [A worker that died with a reported harvest kept its tile for 20 s](dead-holder-keeps-tile.md)
- [Circuits whose first steward died were never searched](dead-steward-never-missed.md)
- [Any download on its node kept a worker with a stuck steward](download-hid-a-stuck-steward.md)
- [A node stayed with a catalogue replica that was cut off or stalled](followed-lagging-catalogue.md)
- [A group that answered and could not save was called busy, and is not moved](group-that-answers-and-cannot-save.md)
- [An owner that hangs or starves is not always replaced](hung-owner-is-not-noticed.md)
- [`--min-gain` never ended a circuit whose owner could not reach its steward](min-gain-needed-the-steward.md)
- [A group that could not save was moved onto the same nodes](moved-onto-the-same-nodes.md)
- [Stale replicas beside a mute holder hang their job](mute-holder-hangs-a-job.md)
- [A circuit with no client was never moved if its three watchers were dead](orphan-never-moved.md)
- [A node that sought a peer at its former address looked ready](outdated-address-looked-ready.md)
- [A node that had missed the new cluster file looked ready](outdated-node-looked-ready.md)
- [An owner died with its steward, and readers waited for both](owner-died-with-its-steward.md)
- [A node was `ready` while its listings were stale](ready-with-stale-listings.md)
- [A node was `ready` without its data](ready-without-data.md)
- [The replacement of a node that hung was never reached](replacement-of-a-hung-node.md)
- [A restart beside two dead nodes of five hung a job](restart-beside-two-dead-hangs-a-job.md)
- [A save waited 2 s for a replica that was cut off from its peers](save-waited-for-a-cut-off-replica.md)
- [A very slow worker kept a large first pass, and so cost more than a dead one](slow-worker-kept-a-first-pass.md)
- [A disk that stalled outside a sync was not noticed](stall-outside-a-sync.md)
- [A circuit stayed on three stalled disks](stalled-disks-looked-ready.md)
- [Clients and nodes kept to a replica that answered but had no news](stalled-replica-followed.md)
- [A voter whose disk had stalled was never replaced](stalled-voter-stayed.md)
- [A replica that had been stopped could depose a steward that was well](stopped-replica-deposed-a-steward.md)
- [A steward that had been stopped handed a first pass out again](stopped-steward-blamed-workers.md)
- [A steward that answered no request held a worker for 20 s](stuck-steward-held-workers.md)
- [`status --wait` passed though two nodes were parted from control](wait-passed-a-node-that-control-did-not-hear.md)
- [`status --wait` passed though saves waited](wait-passed-though-saves-waited.md)
- [`status --wait` passes while a holder lacks diffs](wait-passes-while-a-holder-lags.md)
- [A steward whose review had no memory kept its office](waiting-review-kept-its-office.md)
- [Workers stayed with a steward that was cut off from its group](workers-stay-with-deposed-steward.md)

### The cluster file and the machines disagreed

An edit, a move or a first start left two ideas of who is a member.

- [Added machines never widened a small catalogue](catalogue-never-widens.md)
- [A failed read of the cluster file was never repeated](cluster-file-read-once.md)
- [Drains went below five machines, or never returned](drains-went-below-five-machines.md)
- [The first `cluster init` after an upgrade undid edits of `cluster.toml`](first-init-undoes-edits.md)
- [The first `cluster init` after an upgrade undid edits of `store`, `search` and `threads`](first-init-undoes-settings.md)
- [A circuit placed on the catalogue's machines could not move](group-on-the-catalogue.md)
- [A group on two machines went on saving](group-on-two-machines-saved.md)
- [`cluster init` and `cluster up` could replace keys that were in use](init-replaces-keys.md)
- [`cluster init` undid a replacement](init-undoes-a-replacement.md)
- [Two nodes that joined on one host counted as two machines](joined-node-was-another-machine.md)
- [A diff was saved on two machines after a node moved](moved-node-counted-twice.md)
- [A moved node kept the name of its old machine](moved-node-kept-its-machine.md)
- [One of three zones had most of the voters](one-zone-had-most-voters.md)
- [A refused `cluster up` replaced an earlier release's keys](refused-up-replaced-keys.md)
- [Removed nodes keep their seats](removed-nodes-keep-their-seats.md)
- [Retiring nodes destroyed a job that had been cut](retiring-loses-rounds.md)
- [The Slurm example gave no result if a machine never started](slurm-first-start.md)
- [The Slurm example searched nothing if only its first machine started](slurm-nobody-searched.md)
- [A machine that died in the Slurm example's second start left no result](slurm-second-start.md)
- [A first `init` that swapped the storing nodes advised `--allow-few-hosts`](swap-advised-few-hosts.md)
- [Added nodes that had not started blocked new circuits](unstarted-nodes-block-placement.md)
- [`cluster up` on a copy used the original's nodes](up-on-a-copy.md)
- [`cluster up` could not add a node after one was retired](up-reuses-a-name.md)

### Steps came in the wrong order

Something began before what it needed was there, or ended before its last step.

- [A brief turn blurred a routed circuit's swaps](brief-turn-blurred-swaps.md)
- [A crowd cut a tile in the middle of its lap](crowd-recut-a-lap.md)
- [A closed group confirmed diffs that could never be chosen](diff-saved-after-closing.md)
- [USR1 killed the Slurm script while its nodes started](early-signal-killed-the-slurm-script.md)
- [A result was final before its extractor's review](end-without-review.md)
- [`store export` failed after a move, though `fetch` worked](export-after-move.md)
- [A link to a new output folder fails the first run](link-to-a-new-output-folder.md)
- [`optimize` wrote nothing for a circuit that failed after a best was reported](optimize-left-a-failed-best.md)
- [A recovery silenced groups that were saving on three replicas](recovery-silenced-three-holders.md)
- [A refused drain goes on](refused-drain-goes-on.md)
- [Every start reopened deleted groups](restart-reopened-deleted-groups.md)
- [Asking for a job back stopped a new node's catalogue](undeleting-on-an-empty-folder.md)
- [Walks came between the laps of a crowd's tile](walks-came-between-laps.md)

### Access was too wide

A key or a file allowed more than it had to.

- [The client key could make a wiped replica ready](client-could-found-old-group.md)
- [The client key could write as a replica](client-wrote-as-a-replica.md)
- [Other users could read the data folder](data-folder-readable.md)
- [Keys never expire](keys-never-expire.md)
- [Other users of a machine could read a running job's results](others-read-staged-results.md)
- [A replaced result lost its ACL](replaced-result-lost-its-acl.md)

## Time and room

### Memory or disk was not counted

Something grew outside the budget, or a passing lack of room was taken for final.

- [A killed `store create` kept its room](a-killed-create-kept-its-room.md)
- [A round that did not fit made nodes refuse new circuits for good](berths-refused-a-circuit.md)
- [A client aborted on a batch that its budget had admitted](client-outgrew-its-budget.md)
- [A client near its memory limit now and then lost a result](compression-did-not-wait-for-memory.md)
- [A deleted job's claim made an empty cluster refuse a circuit](deleted-job-kept-its-claim.md)
- [Disks that were full one at a time purged a deleted job](disks-full-in-turn-purged-a-job.md)
- [A job that had ended kept later ones out](ended-job-held-memory.md)
- [Finished circuits filled a node of 1 GiB](finished-circuits-still-fill-a-node.md)
- [Finished jobs filled the nodes' memory](finished-jobs-filled-the-memory.md)
- [Under a `ulimit`, a second job aborted nodes that were empty](freed-memory-stayed-mapped.md)
- [A full disk could still end every start, or keep the catalogue stopped](full-disk-ended-every-start.md)
- [No job could be deleted once the disks were full](full-disks-could-not-be-emptied.md)
- [Finished results could not be fetched from full disks](full-disks-hid-results.md)
- [Full disks stopped every later night](full-disks-stopped-every-night.md)
- [A node with a full disk was given new circuits](full-node-gets-circuits.md)
- [A node whose disk had filled exited at every start](full-node-never-starts.md)
- [A halted region lost the room for its next round](halted-region-lost-its-room.md)
- [A circuit was halted for a round that did not fit](halted-without-room.md)
- [A worker's harvest aborted its node](harvest-aborted-a-node.md)
- [Nodes under `ulimit -v` died with memory to spare](heaps-took-the-address-space.md)
- [Idle connections with no key used up a node's files](idle-strangers-used-up-files.md)
- [Interrupted submits fill the limit of circuits](interrupted-submits-fill-the-limit.md)
- [A killed client's claim stood for a minute](killed-clients-claim-stood.md)
- [A batch that did not fit in memory killed the client](large-batch-killed-the-client.md)
- [A file whose text only just fitted ended the search of its batch](large-text-ended-its-batch.md)
- [Many libraries aborted every node](libraries-were-not-counted.md)
- [Long angles let a short proof take gigabytes, or days](long-angles-in-a-short-proof.md)
- [A job of 12,000 files was refused](long-list-of-names-was-refused.md)
- [A long text got no stand-in](long-text-got-no-stand-in.md)
- [The client's memory budget refused what fitted, and still let many threads abort](memory-budget-refused-what-fits.md)
- [A node's memory rose from job to job, though each was deleted](memory-rose-over-deleted-jobs.md)
- [New jobs used up the reserve of a full catalogue, and then none could be deleted](new-jobs-ate-the-reserve.md)
- [A new disk held every circuit in memory, and libraries stayed for good](node-growth.md)
- [A batch within the limits aborted every node](node-memory-unbounded.md)
- [Circuits of one priority take no turns at the memory](one-priority-takes-no-turns.md)
- [A route that outgrew its node was tried for ever](overgrown-route-was-tried-for-ever.md)
- [Bulky circuits kept a small one out](bulky-circuits-kept-a-small-one-out.md)
- [A passing lack of disk, descriptors or a large node failed a circuit for good](passing-trouble-failed-a-circuit.md)
- [Placing and fences took memory that was not counted](placing-and-fences-took-uncounted-memory.md)
- [Dense QAOA and ZZ circuits aborted nodes and batches](proofs-outgrew-the-memory.md)
- [A round that did not fit left its first regions behind](refused-round-leaked-groups.md)
- [Many regions aborted their owner's node](regions-took-a-thread-each.md)
- [Many new jobs at once aborted a searching node](reliefs-aborted-a-node.md)
- [A proof of 510 bytes took gigabytes](replay-memory.md)
- [A job was ended for address space that was only reserved](reserved-heaps-ended-a-job.md)
- [Every start stayed in each acknowledgement](restarts-grew-acknowledgements.md)
- [A review aborted a node that was short of memory](review-aborted-a-node.md)
- [Routes that fit an idle node failed for good on a half-empty one](route-failed-on-a-half-empty-node.md)
- [Routing gains little in scant memory](routing-gains-little-in-scant-memory.md)
- [A replica that lacked the memory to salvage stopped](salvage-lacked-memory.md)
- [A replica that lacks the memory to salvage stops](salvage-stops-without-memory.md)
- [Setting up a search aborted a client that was short of memory](search-setup-aborted.md)
- [With `--tries`, short files of many gates were all read before their turns](short-files-read-before-their-turns.md)
- [A moment's lack of memory took a group's majority](short-wait-stopped-a-group.md)
- [A node that lacked the memory for its replicas died, and again at each start](small-node-outgrown.md)
- [A file that stalled halfway kept its turn for memory](stalled-file-kept-its-memory.md)
- [Large inputs that were read side by side ended their job](texts-read-side-by-side.md)
- [The thin client counted neither fences nor stacks](the-thin-client-counted-no-fences-or-stacks.md)
- [The thin client filled its margin with threads, and a stand-in ignored its gates](the-thin-client-filled-its-margin.md)
- [A trickle of work kept all of a node's threads](threads-kept-by-a-trickle.md)
- [A client that ended for lack of memory filled the rest with threads](threads-took-the-last-memory.md)
- [Turns for reading failed three kinds of batch that had fitted](turns-for-reading-refused-what-fitted.md)
- [Each job that was had back made the catalogue five times as long](undeleting-multiplied-the-catalogue.md)
- [A piece with no owner is not postponed](unowned-piece-is-not-postponed.md)
- [An input that was too large to be read aborted its batch](unreadable-input-lost-its-batch.md)
- [`cluster up` could not start the nodes of a full disk](up-on-a-full-disk.md)
- [`verify` and `fetch` ended badly when short of memory](verify-and-fetch-short-of-memory.md)
- [A circuit that waits for holders can keep its owner](waiting-circuit-keeps-its-owner.md)
- [A whole first lap left no memory for its proofs](whole-lap-left-no-memory-for-proofs.md)
- [A batch that takes turns kept too little slack](last-turn-had-too-little-slack.md)
- [Ten gates on a wide register ran nodes out of memory](wide-registers.md)

### A wait had the wrong length

It was fixed where the work was not, it had no end, or the plan of the time left some work out.

- [A clock made results final](a-clock-made-results-final.md)
- [A blackout at the deadline gives the bare input](blackout-at-the-deadline-gives-the-input.md)
- [Deaths in turn outran repair](deaths-in-turn-outran-repair.md)
- [A dropped copy kept restarted nodes from being ready](dropped-copy-kept-nodes-unready.md)
- [After a recovery, a circuit waited for the nodes that were given up](ended-round-waited-for-given-up-nodes.md)
- [A far cluster returned bare inputs](far-cluster-returned-bare-inputs.md)
- [A region with two stale replicas never ended](partly-stale-region-never-ended.md)
- [`cluster recover` blamed the links of voters that were just starting](recovery-blamed-starting-voters.md)
- [A short job fails if the leader has just fallen silent](short-job-meets-a-silent-leader.md)
- [A slow machine lost its laps of routing](slow-machine-lost-its-laps.md)
- [A circuit whose replicas go on stale is never cut again](stale-regions-are-never-cut.md)
- [Stalled disks make `optimize` late](stalled-disks-make-optimize-late.md)
- [A stand-in waited for a majority that it did not need](stand-in-waited-for-a-majority.md)
- [`store export` never got an answer over a slow link](export-over-a-slow-link.md)
- [A worker on a slow link asked for ever more first passes, and got none](asks-flooded-a-slow-link.md)
- [A small file that expands ended a long job at once](batch-ends-at-once.md)
- [Catch-up fetched each page many times](catch-up-fetched-pages-again.md)
- [Stalled files and late work ignored `--time` and signals](client-waits-without-deadline.md)
- [Dead workers slowed every takeover, and then kept new nodes out](dead-workers-stayed-members.md)
- [Ctrl-C gave up on a cluster that was still answering](ctrl-c-gave-up-on-a-sound-cluster.md)
- [A short job ended stale because its client was far away](far-client-ends-stale.md)
- [The wait for the output folder's lock had no end](folder-lock-hang.md)
- [A huge group kept a slow steward for over 5 s](huge-group-kept-a-slow-steward.md)
- [An interrupted client waited too long for a cluster that answered](interrupted-client-waited-too-long.md)
- [Verifying an earlier result overran `--time`](kept-result-overruns-time.md)
- [A job ended stale after a takeover on a busy machine](last-review-had-no-slack.md)
- [A fault in the last seconds made `optimize` late, and cost it all gain](late-fault-made-optimize-late.md)
- [A node with many threads on a slow link got no first pass](many-threads-on-a-slow-link.md)
- [Merging another run's rewrites overran `--time`](merge-not-in-reserve.md)
- [A large circuit or batch ended stale with no fault](no-time-for-a-review.md)
- [A catalogue with some history made every result stale](old-catalogue-makes-stale.md)
- [Takeovers of long ago delayed the next](old-takeovers-delayed-the-next.md)
- [One `rzz` cancelled a short search](one-rzz-cancelled-a-short-search.md)
- [A pause across the deadline threw a whole run away](pause-discarded-batch.md)
- [Placing many files, or a large unchanged result, overran `--time`](placing-and-unchanged-results-overran.md)
- [A full file of rewrites overran `--time`](rewrites-overrun-time.md)
- [A run gave up on a shared `--rewrites` file while others were taking their turns](rewrites-queue-given-up.md)
- [The scrub rested ten times as long as it had waited](scrub-rested-for-its-waits.md)
- [A large circuit in `rzz` got no result in a short `--time`](second-route-missed-the-time.md)
- [A cut circuit was never sent over a slow link](slow-region-never-sent.md)
- [A slow disk overran `--time`](slow-sync.md)
- [A circuit behind a slow uplink started anew for ever](slow-upload-started-anew.md)
- [A client that was behind wrote bare inputs](stand-in-had-no-chance.md)
- [The wait for the catalogue ignored Ctrl-C and `--time`](start-ignores-ctrl-c.md)
- [On a busy machine a short run gave up before it began](starved-start-gave-up.md)
- [Starved stewards deposed each other](starved-stewards-deposed-each-other.md)
- [A job ends stale after a partition in its first pass](steward-stalls-before-the-end.md)
- [A job ended as much later as `submit` had waited for control](submit-wait-not-counted.md)
- [A worker went from trek to trek, and never left a circuit](treks-outstayed-a-lease.md)
- [A node that started without control waited for it twice](two-waits-for-control.md)
- [A large unchanged result overran `--time`](unchanged-result-overran.md)
- [Rewrites that no input could use took a run's time and memory](unused-rewrites-took-the-time.md)
- [`status --wait` called the peers of a silent node down](wait-blamed-healthy-nodes.md)
- [A client with no memory left overran `--time` by half a minute](wait-for-memory-overran.md)
- [A circuit that waited to be placed missed its deadline, or got no result](waiting-to-be-placed.md)
- [A local batch of thousands of files hung](large-local-batch-hung.md)

### Work waited behind other work

A queue, a lock or a lease kept workers from where they were needed.

- [A 33rd new job waited for an older one's first pass](33rd-new-job-waited.md)
- [A group that began asleep never extracted its last diffs](asleep-never-extracts.md)
- [A dense crowd redoes gain](crowds-redo-gain.md)
- [A client that was cut off wrote nothing for an input from a pipe](cut-off-client-lost-its-pipe.md)
- [A cut-off worker with an exhausted tile idled](cut-off-worker-had-nothing-to-try.md)
- [Circuits whose wardens were all dead went unsearched](dead-wardens-left-circuits-unsearched.md)
- [A fifth new job waited for the first four to end](extra-workers-kept-to-their-jobs.md)
- [Extra workers starved large circuits, and `stages` counted their waits](extra-workers-starved-large-circuits.md)
- [A fifth new job waited for an older one's first pass](fifth-new-job-waited.md)
- [Every idle worker did the first pass of one small circuit](first-pass-of-small-circuit-repeated.md)
- [Half of a huge batch was never searched](first-turns-too-long.md)
- [A worker with many gainless wins never searched again](full-worker-never-searched.md)
- [Workers idled from the end of a round that nothing followed](idle-after-round.md)
- [A large entry held a new member of control up for a minute](large-entry-held-a-new-member-up.md)
- [A replaced node was sent the rule library for every circuit](library-sent-for-every-group.md)
- [A batch kept another run out of its folder](lock-starved-second-run.md)
- [Long first turns left half of a batch unsearched](long-first-turns-left-no-time.md)
- [Sending all but stopped with thousands of cut circuits](many-cut-circuits.md)
- [A new job got no worker during the first passes of an older one](new-job-waits.md)
- [A worker got no standby after its job had ended](no-standby-after-a-job.md)
- [All owners of a node with `search=no` shared one core](owners-shared-one-core.md)
- [Workers published nothing for 27 s in `regions-flood`](regions-flood-stall.md)
- [Under a crowd, a new best came over 5 s after the extractor was lost](slow-takeover.md)
- [A small circuit that was refused once waited behind large ones](small-circuit-waited-behind-large.md)
- [Stalled inputs kept later ones unread](stalled-inputs-held-others.md)
- [With `--tries`, stalled inputs kept later ones unread](stalled-inputs-with-tries.md)
- [Stalled uploads held up the others, and a pipe was sent only once](stalled-uploads-held-the-others.md)
- [A circuit went unsearched while others got second turns](starved-holder-kept-a-circuit.md)
- [Nine storing nodes of two cores collapsed under 391 workers](storing-nodes-of-two-cores-collapsed.md)
- [A suspended circuit loses its room to one that had not begun](suspended-circuit-loses-its-room.md)
- [Two empty disks waited for each other, circuit by circuit](two-empty-disks-waited.md)
- [A circuit that was out of reach held up workers](unreachable-circuit-holds-workers.md)
- [Circuits that waited for the nodes' memory held up the rest, and had no fault](waited-for-memory-in-silence.md)
- [Circuits that waited for the nodes' memory crowded each other out](waiting-circuits-crowded-each-other.md)
- [Owners that waited held the memory that others needed](waiting-owners-held-the-memory.md)

### The operating system did something else

Signals, terminals, locks, clocks and process IDs.

- [Four wrong assumptions about the outside](assumptions-about-the-outside.md)
- [A machine whose clock had fallen back to 1970 was shut out](clock-at-1970.md)
- [A link to nothing among the inputs is left out](dangling-link-is-left-out.md)
- [`cluster down` killed an unrelated process](down-kills-a-stranger.md)
- [`store export` left its scratch folder on a signal](export-left-scratch.md)
- [Ctrl-C killed `fetch` outright](fetch-killed-by-signal.md)
- [`generate` missed a file that its caller had open](generate-missed-an-open-file.md)
- [Closing the terminal lost a local run's search](hangup-lost-the-search.md)
- [A terminal that had hung up, or a non-blocking pipe, gave exit 2](hung-up-or-non-blocking-output.md)
- [A node whose host name has only an IPv6 address could not be reached](ipv6-name.md)
- [A `rules` command that died left part of a library](killed-write-left-part-of-a-library.md)
- [On NFS a result's lock did not lock](lock-on-nfs.md)
- [A manifest's options were dropped in silence](manifest-lost-its-options.md)
- [A data folder that was moved under its node was made anew](moved-folder-made-anew.md)
- [Two inputs whose names are not UTF-8 shared one result](names-not-utf8.md)
- [One worker's clock moved the cluster's time, which purged jobs](one-clock-purged-jobs.md)
- [A jump of the owner's clock ends a job](owners-clock-ends-a-job.md)
- [A padded `.gz` was refused](padded-gzip-was-refused.md)
- [Commands panicked if they could not start a thread](panic-without-a-thread.md)
- [A node's `pid` file stayed empty after a full disk](pid-file-stayed-empty.md)
- [An unread terminal, or a slow reader of the log, held a run past `--time`](readers-held-the-end.md)
- [A host's shutdown did not wait for its replicas](shutdown-did-not-wait.md)
- [A slow reader got half of the report](slow-reader-cut-off.md)
- [A cancelled Slurm job lost all its gain](slurm-cancel-lost-the-gain.md)
- [A slow reader on a socket got half of the report](socket-reader-cut-off.md)
- [Results could not go to a subfolder on another disk](subfolder-on-another-disk.md)
- [A library that could not be written whole stayed in place](truncated-library-stayed.md)
- [A reader that never read blocked the program](unread-log-blocked.md)
- [A log line that could not be written was a panic](unwritable-log.md)
- [A run that ran out of memory left its hidden files](watcher-swept-too-early.md)

## Circuits

### Another tool reads the text otherwise

The result was right by the specification, and its reader did not follow that.

- [A result gained an include that its input lacked](added-include-clashed.md)
- [Aer refused an opened definition that stores to its register](aer-refused-an-opened-store.md)
- [Braket gave a result other bit strings, depending on a branch](braket-lost-the-qubits-of-a-branch.md)
- [Braket refused the result of OpenQASM 2 with `ecr` or `iswap`](braket-refused-ecr-in-version-2.md)
- [A Braket result gained a qubit](braket-result-gained-a-qubit.md)
- [Cirq could not read an OpenQASM 3 result with `ecr`](cirq-could-not-read-ecr.md)
- [A kept definition lost its annotation](definition-lost-its-annotation.md)
- [A kept Braket gate passed an integer to a copied one](float-factor-dropped.md)
- [Huge angles in formulas and definitions are rounded otherwise](huge-angles-in-formulas.md)
- [Huge angles still merged](huge-angles-still-merged.md)
- [A huge `rzz` is folded by a rounded π](huge-rzz-is-folded-by-a-rounded-pi.md)
- [Arguments lost their types on the way to Braket](integer-arguments.md)
- [An inverse `u3` adds to a huge angle](inverse-u3-adds-to-a-huge-angle.md)
- [Braket divided a kept gate's parameter as an integer](kept-gate-divided-integers.md)
- [In a file, a large angle swallowed its neighbour](large-angle-swallowed-its-neighbour-in-a-file.md)
- [`verify` refuses a new result with a huge `rzz`](own-result-with-a-huge-rzz-is-refused.md)
- [A file's own `crz` got a float for an integer](own-standard-gate-got-a-float.md)
- [Qiskit permuted the angles of a kept gate with 11 parameters](parameters-out-of-order.md)
- [PennyLane's OpenQASM 3 reader took an input, and not its result](pennylane-cannot-read-results.md)
- [PennyLane ran a result's `ecr` on the wrong wires](pennylane-misplaced-an-ecr.md)
- [PennyLane ran `rzz` on new wires, and the cure for `ecr` declared a name again](pennylane-misplaced-an-rzz.md)
- [Fences lost their phase](phase-of-fences.md)
- [pytket read a Quantinuum result with `cp` as another circuit](pytket-misread-cp.md)
- [Qibo's `cu3` came back with another matrix](qibos-cu3-changed.md)
- [Three faults in the results of files with no include](rejoined-statements-were-refused.md)
- [The writer made results that the reader took otherwise](result-does-not-read-back.md)
- [A file with no version line came back as OpenQASM 2](result-in-another-version.md)
- [A result did not load in its input's tool](result-names-clash.md)
- [Two kinds of result with no include could not be read](results-with-no-include-were-invalid.md)
- [The gates of a verbatim box were optimised](sealed-gates-were-optimised.md)
- [PennyLane refused statements that a result had split](split-statements-were-refused.md)
- [A result returned its values in another order](values-changed-places.md)
- [Braket's noise simulator skipped the gates of a verbatim box](verbatim-box-folded.md)
- [A loop's variable hid a gate of its optimised body](local-name-hid-a-gate.md)

### A name or a statement was misread

Scopes, definitions and names that clash.

- [`barrier;` held only the qubits named before it](bare-barrier.md)
- [A free layout cancelled gates across a bare barrier in a block](cancelled-across-a-bare-barrier.md)
- [A result held a gate that the library only defines](defined-gate-in-result.md)
- [An `unchanged` result defined `cp` with another phase](definitions-lost-their-phase.md)
- [A gate under two modifiers got no result](definitions-reordered.md)
- [Loops in gates and Qibo's gates were refused, and tequila refuses sums](exports-were-refused.md)
- [Two kept calls of different gates became calls of one](fences-of-one-text.md)
- [A formula was taken for too large](formula-was-taken-for-too-large.md)
- [A frequency passed for a huge angle](frequency-passed-for-a-huge-angle.md)
- [Harmless names were refused](harmless-names-refused.md)
- [The names in a kept definition captured the file's own](invented-names-captured.md)
- [A later definition changed an earlier call](later-definition.md)
- [A block's alias did not hide a register](local-alias-did-not-hide.md)
- [A map of whole floats was refused](map-of-floats-was-refused.md)
- [A subroutine was taken for a gate, and a variable for a constant](names-misread.md)
- [A file was refused for a gate called `rz_custom`](own-gate-taken-for-renamed.md)
- [A Braket file with its own `i` or `v` was refused](own-i-refused.md)
- [Six kinds of its own result were refused](own-results-were-refused.md)
- [A parameter with a gate's name cost the result](parameter-taken-for-a-gate.md)
- [A long file was lowered differently on several threads](pieces-read-otherwise.md)
- [Random circuits were held whole as codes](random-circuits-held-as-codes.md)
- [A redefined gate under a kept modifier was refused](redefined-gate-under-a-modifier.md)
- [A file with two kinds of renamed gate gets no result (open)](renamed-fences-sort-otherwise.md)
- [A file with two kinds of renamed gate got no result](renamed-gates-sort-otherwise.md)
- [A free layout renamed qubits by bare tokens](statements-renamed-by-tokens.md)
- [A gate with two controls does not follow a layout](two-controls-do-not-follow-a-layout.md)
- [An `unchanged` result was lowered](unchanged-result-was-lowered.md)
- [`--zero` took a subroutine for the standard gate of its name](subroutine-taken-for-a-diagonal-gate.md)
- [A reset of a whole register refused a free layout](whole-reset-refused-a-layout.md)
- [A wrapped measurement freed the syndrome extraction before it](wrapped-measurement-freed-syndromes.md)
- [A known zero survived a subroutine that a barrier called](zero-survived-a-call-in-a-barrier.md)

### Qiskit or pytket did something else

What the passes hand over and take back, which no proof covers.

- [A block landed on other qubits](block-landed-on-other-qubits.md)
- [Bloqs were lowered wrongly, or not at all](bloqs-were-lowered-wrongly.md)
- [A target whose rotation is bounded refused blocks](bounded-rotation-refused-blocks.md)
- [Cirq's pass ignored pairs that all missed the circuit](cirq-ignored-pairs-that-all-missed.md)
- [A gate that a target has at one angle got any angle](fixed-angle-got-any-angle.md)
- [The Qiskit pass raised `OverflowError` on a partly bound circuit](folded-expression.md)
- [A free layout missed a pending one on the register `q`](free-layout-missed-a-pending-one-on-q.md)
- [In a pass, a large angle swallowed its neighbour](large-angle-swallowed-its-neighbour-in-a-pass.md)
- [A target whose pairs were all dead was used all the same](last-dead-pair-was-used.md)
- [A pytket circuit on nodes with gaps stayed off the map](nodes-with-gaps-stayed-off-the-map.md)
- [With a target, a condition inside an instruction read another bit](opened-condition-read-another-bit.md)
- [Classical code crashed the Qiskit pass](opened-instruction-crashed-the-pass.md)
- [A circuit's own gate became the standard gate of its name](own-gate-taken-for-a-standard-one.md)
- [A parameter called λ, or one that cancels, made the Qiskit pass raise](parameter-clashed-with-a-template.md)
- [The Qiskit pass raised KeyError on graph states](pass-braket-names.md)
- [Each call of a pass left a job on the cluster](pass-leaves-jobs.md)
- [A pass manager lost the order of a `store` and a `break`](pass-manager-lost-the-order-of-a-jump.md)
- [The Qiskit pass hung on a few hundred parameters](pass-many-parameters.md)
- [One Qiskit pass in two threads mixed their layouts](pass-mixed-layouts-of-threads.md)
- [Both passes raised ValueError on pi times a parameter](pass-pi-times-parameter.md)
- [A pass cancelled the flags of a code whose readout was the user's own instruction](passes-cancelled-flags.md)
- [Results of the passes could not run on their device](passes-never-asked-the-target.md)
- [The Qiskit pass's result took minutes to bind](phase-slow-to-bind.md)
- [The Qiskit pass and plugin refused sound inputs](plugin-failed-where-qiskit-works.md)
- [The plugin rounded a sum of angles away](plugin-rounded-a-sum.md)
- [The plugin took a result of Qiskit's that the device could not run](plugin-took-what-could-not-run.md)
- [With a target, a fractional power became another matrix](power-took-another-root.md)
- [The pytket pass did not cancel a rotation against its inverse](pytket-inverse.md)
- [The pytket pass erased earlier passes' maps](pytket-maps-were-replaced.md)
- [pytket's qubits moved with no record, or stayed off the map](pytket-qubits-moved-unrecorded.md)
- [The pytket pass broke a circuit that reads the shot number](pytket-shot-number.md)
- [Merged angles were wrong, or could not be bound](qiskit-adds-angles-wrongly.md)
- [Qiskit results that their target could not run](qiskit-results-off-the-target.md)
- [Qiskit results stalled `compose`, ended in phase gates, or lost their layout's registers](qiskit-results-that-qiskit-trips-on.md)
- [The Qiskit pass refused a circuit that needs a qubit in no pair](qubit-in-no-pair-was-unusable.md)
- [Qiskit 2.3 could not load a result from QPY](results-failed-qpy-on-qiskit-2-3.md)
- [A store crossed a break](store-crossed-a-break.md)
- [The plugin took a swap for a gate that Qiskit rounds](swap-taken-for-a-rounded-gate.md)
- [A target overrode a given map's directions](target-overrode-a-maps-directions.md)
- [The passes refused operations that span qubits without coupling them](uncoupled-operations-refused.md)
- [The pytket pass turned `YYPhase` round in a wide circuit](wide-yy-turned.md)
- [`zero` followed a layout that was not applied](zero-followed-a-pending-layout.md)

### Pairs, directions or order were lost

They were read from the lowered or routed gates, which no longer show them.

- [A written best was replaced by the bare input](best-fell-back-to-input.md)
- [A cat state with no reset was only partly held](cat-state-was-partly-held.md)
- [A map was not applied to gates in fences](coupling-skips-fences.md)
- [One gate against a map dropped its directions in silence](directions-dropped-in-silence.md)
- [Directions were taken from the lowered gates](directions-from-lowered-gates.md)
- [Gates in fences gave no direction, and the passes did not hold them to a map](fences-off-the-map.md)
- [`fetch` looked for syndrome extraction in the routed circuit](fetch-judged-syndromes-after-routing.md)
- [A free layout refused teleportation, and some circuits under a library that turns no gate](free-layout-refused-teleportation.md)
- [A free layout dropped the map's directions, and `verify` agreed](kept-layout-dropped-directions.md)
- [A free layout failed under users' libraries, and beside held gates](layouts-under-own-libraries.md)
- [The map check misjudged some loops](map-check-of-loops.md)
- [A gate on a pair that only the map has went either way](map-without-directions.md)
- [Braket's matrix gate was left off the map](matrix-pragma-off-the-map.md)
- [A library that cannot turn a gate round gave no result](no-rule-to-turn-a-gate.md)
- [A file's own `ccz` or `swap` came back off its device](own-definition-left-its-device.md)
- [A free layout used qubits that are dead, or that the device lacks](placed-on-dead-qubits.md)
- [A library that defines `cx` in reverse gave results against the map](reversed-definition-off-map.md)
- [A routed circuit lost its layout for no gain](routed-circuit-moved-for-nothing.md)
- [A routed code was refused on its own grid, renumbered](routed-code-could-not-move.md)
- [A routed circuit came back off its device](routed-off-device.md)
- [A subroutine's swap came back against a one-way map](subroutine-ran-against-a-one-way-map.md)
- [One `swap` voided all directions of a one-way map](swap-voided-a-map.md)
- [A swap ran against the map where the library had no `cx`](swap-without-cx-ran-against-the-map.md)
- [Swaps followed the final measurements](swaps-among-final-measurements.md)
- [Swaps made a one-way pair two-way](swaps-made-pairs-two-way.md)
- [Symmetric gates came back against the input's direction](symmetric-gates-turned.md)
- [Codes lost their flags or their distance](syndromes-not-recognised.md)
- [An unchanged result kept a `cz` against the map](unchanged-cz-against-the-map.md)
- [A subroutine's own `cx` went against the map with no warning](unturned-gate-had-no-warning.md)

### Costs were counted in different gates

The search, the store and the written file each have their own.

- [An export got dearer, and a fetch made a job stale](a-read-spoilt-a-job.md)
- [Barriers hid a greater depth](barriers-hid-a-greater-depth.md)
- [A running job's second fetch was dearer than its first](best-so-far-got-dearer.md)
- [A rerun replaced a cheaper route of `rzz`](cheaper-route-of-rzz-was-replaced.md)
- [`compare` passed a dearer result](compare-passed-a-dearer-result.md)
- [A later fresh result was dearer once it was spelt](dearer-once-spelt.md)
- [A result that removed no two-qubit gate was over twice as deep](deeper-for-no-two-qubit-gain.md)
- [A free layout doubled gates that needed no swap](free-layout-doubled-rzz.md)
- [Kept Quantinuum calls counted as nothing, and a cheaper result was lost](kept-calls-counted-as-nothing.md)
- [A loop spent the slack in depth once for each turn](loop-outgrew-the-bound-on-depth.md)
- [A circuit in `rzz` that was only moved showed a gain, or kept a `ccx`](moved-rzz-showed-a-gain.md)
- [The passes returned more gates than they were given](passes-made-circuits-worse.md)
- [A placed circuit had each `rzz` as two gates](placed-rzz-were-opened.md)
- [Placing doubled a target's own gates](placing-doubled-a-targets-gates.md)
- [pytket's native gates came back as more `cx`](pytket-native-gates-doubled.md)
- [An input in the library's own gates came back at a higher cost](result-dearer-than-input.md)
- [A free layout doubled `rzz` that needed a swap](routed-rzz-doubled.md)
- [A circuit in `rx` and `cz` came back in `sx` and `x`](rx-device-got-sx.md)
- [A later fresh result is dearer once it is spelt](spelt-best-is-dearer.md)
- [The report and `verify` counted a spelt input differently](spelt-input-counted-twice.md)
- [The report's `t` rose with a library that defines `cx` by `ch`](t-count-of-definitions.md)
- [The T count rose under a library that defines `h` with T gates](t-count-rose-under-a-definition.md)
- [With costs on one-qubit gates, a better best was dearer once written](turning-had-a-cost.md)
- [An `unchanged` result was reported in lowered gates](unchanged-result-counted-as-lowered.md)
- [`verify` counted a turned input otherwise than the report](verify-counted-a-turned-input-otherwise.md)
- [`verify` and the report gave different costs for an input on a one-way map](verify-counted-swaps-unturned.md)

### The checker left something out

It passed what it should refuse, or set no limit on its work.

- [`verify` accepted two inputs in another order](annotation-taken-for-a-gate.md)
- [The verdict on an early proof hid reordered measurements](early-proof-hid-reordered-measurements.md)
- [`explain` passed a proof that `verify` refused](explain-passed-a-damaged-proof.md)
- [`fetch --inputs` ignored the file of a placed or `unchanged` circuit](fetch-skipped-placed-circuits.md)
- [The limit on work left out lemmas and the sum of phases](lemmas-and-phases-were-free.md)
- [`verify` accepted malformed lemmas, and `explain --lemma` any input](lemmas-unchecked.md)
- [Long angles in the input lifted the limit on work to hours](long-angles-lifted-the-limit.md)
- [A small bridge held `verify` for minutes](long-bridge.md)
- [Measurements were reordered, and gates written after them](measurements-reordered.md)
- [`verify` accepted a changed phase under a control in a copied definition](modifier-in-copied-body.md)
- [The page on proofs did not describe the bytes](proof-format-page.md)
- [A result that did not verify was reported as checked](result-not-read-back.md)
- [A result that had lost its include was valid](result-without-its-include-was-valid.md)
- [A result of a rewritten input became the final one](rewritten-input-became-the-final-result.md)
- [A saved selection raised the T count of the best](selection-raised-t-count.md)
- [A stand-in was not held to `--inputs` and `--coupling`](stand-in-ignored-the-users-files.md)
- [A client's copy became final unchecked](unchecked-copy-became-final.md)
- [`verify` accepted two kinds of wrong result of 0.3.0](verify-accepted-early-wrong-results.md)
- [`verify` accepted a result that its readers take for another program](verify-ignored-what-readers-go-by.md)
- [`verify` fell back on an old reading of the result](verify-read-a-result-the-old-way.md)
- [`verify` looked at no written direction under a symmetric library](verify-skipped-directions-under-cz.md)
- [`verify` panicked on a valid proof](verify-without-definition-lemma.md)

### Extraction forgot a diff

Its memory is bounded, so its choice depended on the order of arrival.

- [The best of three diffs depended on their order of arrival](best-depended-on-arrival-order.md)
- [The best depended on when the extractor began](best-depends-on-timing.md)
- [A gain was never chosen once its ancestors were forgotten](forgotten-ancestors.md)
- [A fresh read lacked old gain for as long as other diffs arrived](fresh-read-skipped-a-review.md)
- [Gain at the end of a long line was never chosen](long-line-was-never-chosen.md)
- [The best of a long run of rivals depended on their order](long-run-of-rivals-depended-on-order.md)
- [Unrelated merges brought the order of arrival back](merges-crowded-out-contenders.md)
- [A diff that a cycle kept out was not tried again](refused-diff-not-tried-again.md)
- [A better rival of an old diff was not chosen, even by a review](review-freezes-too.md)
- [A review lost the sequels of what it evicted](review-lost-sequels.md)
- [After an upgrade, a better rival was never chosen if the best had more T gates than the input](review-lost-to-a-best-over-the-bound.md)
- [A review missed gain that takes a diff and its child](review-misses-families.md)
- [A review never ended, so a routed result stayed stale](review-never-ended.md)
- [A review counted as done when nothing showed that it was owed](review-taken-as-done.md)
- [Large routed circuits ended stale with no replica lost](routed-circuits-ended-stale.md)

### An algorithm was wrong or slow

Overflows, quadratic time and plans that could not be proved.

- [An angle just below 0 was not folded into its range](angle-just-below-its-range.md)
- [The checker's limits refused the router's own work](checker-refused-long-routes.md)
- [The CZ stage planned with rules that its library lacked](cz-stage-without-its-rules.md)
- [A library that defines `h` with T gates raised the T count](defined-gate-hid-rotations.md)
- [Sums of symbols took memory as the square of the circuit](long-sums.md)
- [Table look-ups keep more gates than with 0.3.0](look-ups-keep-more.md)
- [The sizes of mirror batches overflowed](mirror-sizes-overflowed.md)
- [`--regions 2` on a circuit of one gate did not end early](more-regions-than-gates.md)
- [Nodes did not route with the built-in library](nodes-did-not-route.md)
- [One more turn of a repeated block lost the carried gain](one-more-repeat-lost-the-gain.md)
- [A proof of periods stopped at a loss](periods-stopped-at-a-loss.md)
- [`(-pi)**17` was refused as not real](power-of-a-negative-number.md)
- [A fractional power of zero was refused](power-of-zero.md)
- [Proofs lost the way between two wires](proofs-lost-the-way-between-wires.md)
- [A race switched the stages' budgets off](race-switched-budgets-off.md)
- [The score of a long route overflowed](route-score-overflowed.md)
- [Rule files at the documented limits were refused](rule-limits.md)
- [Many cancellations on one wire took quadratic time](runs-of-placeholders.md)
- [An `rzz` beside a routed parity check panicked](rzz-in-a-routed-code-panicked.md)
- [A shuffle gave two entanglers one time](shuffle-gave-two-gates-one-time.md)
- [A batch of thousands was not read in time under a hardware library](speller-for-each-input.md)
- [Spelling many parameters took quadratic time](spelling-overruns-time.md)
- [Plans of `stacks` that went unproved](stacks-unproved.md)
- [A steward was busy long after its job](steward-busy-after-its-job.md)
- [A stopped job keeps more gates than a short one](stopped-job-keeps-more.md)

## Files, reports and tests

### Earlier work was replaced or passed over

The output folder, `--from` or `--rewrites` misjudged what a file was worth.

- [A bad night forgot its `--from`](bad-night-forgot-its-from.md)
- [One bad night lost the gain of all earlier nights](bad-night-lost-all-gain.md)
- [A kill during a rerun left a damaged proof](bridge-of-two-proofs.md)
- [A cheaper result gave way to a dearer one over braces](cheaper-result-in-other-words.md)
- [A cheaper result on other pairs was replaced with no copy](cheaper-result-off-the-map.md)
- [A cheaper result that verified was replaced by a worse one](cheaper-result-replaced.md)
- [A run could keep its own checkpoint](checkpoint-kept.md)
- [Deleting last night's job lost its gain](deleting-last-nights-job-lost-its-gain.md)
- [Circuits that started cold without a word](displaced-proofs.md)
- [An edit was lost once its folder had lost its attributes](edit-was-lost-with-the-seal.md)
- [An edited `report.json` was replaced](edited-report-was-replaced.md)
- [A fetched folder forgot what it had not carried](fetched-folder-forgot-its-from.md)
- [A folder named `latest` hid the latest job](folder-named-latest-hid-the-job.md)
- [`optimize --force` without control replaced a cheaper result](forced-run-replaced-a-cheaper-result.md)
- [A user's own report was replaced](foreign-report-replaced.md)
- [`--from` failed inputs that a cold run optimises](from-failed-sound-inputs.md)
- [Two more ways to lose the work of `--from`](from-has-two-more-gaps.md)
- [A proof that would have served was passed over](good-proof-was-passed-over.md)
- [A kept result did not suit the run's map](kept-result-did-not-suit-the-map.md)
- [A rerun kept an earlier release's result with more T gates than its input](kept-result-had-more-t-gates.md)
- [A kept result had the idle qubits of another input](kept-result-idle-qubits.md)
- [`--from latest` hides the gain of the job before](latest-hides-the-job-before.md)
- [`--from` dropped the layout of a file with blocks](layout-of-a-file-with-blocks-was-dropped.md)
- [A local `--from latest` left no mark](local-from-latest-left-no-mark.md)
- [The mark of a bad night went before all gain was carried](mark-went-before-all-was-carried.md)
- [A night that could not begin broke the chain of folders](missing-input-broke-the-chain.md)
- [What a user had added inside a report was overwritten](notes-inside-a-report-lost.md)
- [A proof under an old name hid a later one, whose gain was then lost](old-name-hid-a-later-proof.md)
- [A rerun with an imported library replaced a cheaper result, with no copy](other-numbering-of-gates.md)
- [A night with other options forgot earlier gain](other-options-forgot-earlier-gain.md)
- [`--from` carries nothing to a huge circuit](pieces-carry-nothing.md)
- [A postponed night ended without the gain of its `--from`](postponed-night-ends-without-its-from.md)
- [A renumbering that exchanged blocks of one shape lost gain](renumbering-exchanged-like-blocks.md)
- [A rerun lost an edited circuit, or a cheaper result](rerun-lost-edited-and-cheaper-results.md)
- [A cheaper result of 0.4.0 with a huge angle was replaced](result-with-a-huge-angle-was-replaced.md)
- [The `--rewrites` file outgrew its reader](rewrites-file-outgrew-its-reader.md)
- [A file of rewrites was replaced without a copy](rewrites-file-replaced.md)
- [A damaged proof could be kept as checked](rotten-proof-kept.md)
- [Of two runs with one `--rewrites` file, the last erased what the other learned](shared-rewrites-lost.md)
- [A night with some other options still forgets earlier gain](some-options-forget-earlier-gain.md)
- [A cheaper result that could not be judged was replaced](unjudged-result-replaced.md)

### An earlier release's data was read by today's rules

It had stored less, or meant something else.

- [A rerun replaced an earlier release's cheaper result, and its annotated page](earlier-folder-overwritten.md)
- [An earlier job's right result did not read back, even with `--force`](earlier-job-did-not-read-back.md)
- [`fetch` wrote an earlier job's gates, which Braket computes otherwise](earlier-job-in-braket.md)
- [`verify` refused right results of `e74ece1` for files with no include](equal-braket-results-refused.md)
- [`store export` of a region said "the data ends too soon"](export-of-a-region.md)
- [`store export` refused the circuits of jobs and of earlier releases](export-with-another-library.md)
- [`fetch --inputs` refused the file of a job that `a729cc34` had placed](fetch-refused-the-file-of-a-placed-job.md)
- [`fetch` writes a result whose values 0.3.0 has moved](fetch-writes-moved-values.md)
- [A finished job of 0.4.0 with a huge angle could not be fetched](finished-job-with-a-huge-angle-was-not-fetched.md)
- [`fetch` took its guess at an earlier job's directions for the map](guess-became-the-map.md)
- [Huge angles of 0.4.0 get false causes](huge-angles-of-0-4-0-get-false-causes.md)
- [New kinds of entry under an old format's number](new-entries-under-an-old-format.md)
- [An old cluster file with named nodes on two machines forgets `--allow-few-hosts`](old-file-forgets-few-hosts.md)
- [A running job of 0.4.0 fails on a verbatim box's subroutine](old-job-fails-on-a-verbatim-subroutine.md)
- [`fetch` of an earlier release's job went against its input's directions](old-job-lost-directions.md)
- [`fetch` returned an earlier release's job that was not equal to its input](old-job-misread.md)
- [`fetch` of an earlier job with swaps went against a one-way map](old-job-with-swaps.md)
- [An old `owner` file was believed too much and too little](old-owner-file-misread.md)
- [`verify` refused a right result of 0.4.0 with a huge `u3`](old-result-with-a-huge-u3-is-refused.md)
- [`verify` refused a placed result of 0.4.0 with a huge angle](placed-result-with-a-huge-angle-was-refused.md)
- [An earlier release's right result was refused, and a rerun replaced it](released-lowering-refused.md)
- [A release's cheaper placed result gave way to a dearer one](released-placed-result-was-replaced.md)
- [`verify` refused right results of earlier releases](right-old-results-refused.md)
- [The fixes to kept statements refused right results of 0.4.0](right-results-of-0-4-0-were-refused.md)
- [An earlier job's best was fetched as the bare input, marked fresh](saved-best-fetched-as-input.md)
- [`status --wait` failed for ever beside a spare of 0.3.0](spare-ahead-counted-as-a-loss.md)
- [`fetch` of a routed `b029919` job wrote a proof that `verify` called damaged](turned-gate-in-a-version-2-proof.md)
- [Two kinds of right result of 0.4.0 are refused](two-right-results-of-0-4-0-are-refused.md)
- [`verify` refused equal results of files with both `x` and `x_custom`](unkept-gate-took-a-name.md)
- [A copy of an earlier release's folder kept the original's keys](up-on-an-earlier-copy.md)
- [`cluster up` rewrote the file of an earlier release whose nodes were paused](up-over-a-paused-release.md)
- [`cluster up` hung over nodes of an earlier release](up-over-another-release.md)
- [An upgrade took a small catalogue for leave to save on few hosts](upgrade-guessed-few-hosts.md)
- [A change of `status --wait` had no upgrade step](wait-between-moves-had-no-upgrade-step.md)
- [A stored job was read again with bodies](stored-job-read-with-bodies.md)

### A report or an error said the wrong thing

A sum was taken at the wrong time, or a cause was guessed.

- [A submitted job hid the loss of its workers](a-submitted-job-hid-its-lost-workers.md)
- [`status` advised to start a refused node, and to delete the job that only it held](advice-on-a-refused-folder.md)
- [A healthy job that lacked time got a `fault`](ample-time-misjudged.md)
- [Carried gain was reported as redone](carried-gain-as-redone.md)
- [Carried gain was reported as saved and undone](carried-gain-counted-twice.md)
- [`compare` overlooked an input that had failed](compare-overlooked-a-failed-input.md)
- [A circuit whose time ran out as it was opened blamed control](control-blamed-at-once.md)
- [A report took its counts from a replica that was cut off](counts-from-cut-off-replica.md)
- [Workers that were cut off looked like a lack of time](cut-off-workers-exit-0.md)
- [Declined pieces blame the time](declined-pieces-blame-the-time.md)
- [`optimize` advised to fetch a deleted job](deleted-job-advised-a-fetch.md)
- [Exit 0 hid a dead cluster](exit-0-hid-a-dead-cluster.md)
- [A failed input hid its circuit's fault](failure-hid-its-fault.md)
- [`fetch` blamed the owner for full disks](fetch-blamed-the-owner-for-full-disks.md)
- [`fetch` reported nothing as carried](fetch-reported-nothing-as-carried.md)
- [A fresh best of a circuit in pieces was one piece's](fresh-best-was-one-piece.md)
- [A batch that full disks kept out of the store exited 0](full-disks-no-fault.md)
- [The report's gain was lost or counted twice at a takeover](gain-counts-lost.md)
- [A circuit that cannot gain warned every night](gainless-circuit-warned-every-night.md)
- [In a batch, a valid file with no header failed with a false syntax error](headerless-line-misread.md)
- [`jobs` counted a placed input after routing](jobs-counted-after-routing.md)
- [An older copy hid the fault that had prevented a search](late-copy-hid-a-fault.md)
- [A client that had used up its time said that it could not reach the cluster](late-start-blamed-the-cluster.md)
- [An upload that came too late is called finished](late-upload-is-called-finished.md)
- [`layout.two_qubit` left out Quantinuum's kept calls](layouts-count-omitted-kept-calls.md)
- [A node whose peers were all dead was ready, and full disks were being copied to](lone-node-was-ready.md)
- [Messages that misled or were hard to read](messages-that-misled.md)
- [Circuits that had moved and were never searched had no fault](moved-unsearched-exit-0.md)
- [A placed input was reported with no new pairs](placed-input-has-no-new-pairs.md)
- [Python hid refusals and warnings](python-hid-refusals-and-warnings.md)
- [A report had the counts from the time of a move](report-counts-stopped-at-a-move.md)
- [The report forgot a move if the old group ended best](report-forgot-a-move.md)
- [Three false statements about a result](reports-said-what-was-not-so.md)
- [`store save` gave its lines no outcome if it could not look its group up](save-gave-no-outcomes.md)
- [A job with less than ample time hid its fault](short-job-hid-its-fault.md)
- [A time too short for an answer was blamed on the cluster](short-time-blamed-the-cluster.md)
- [A job that overran said that no node has a search thread](slow-node-had-no-search-thread.md)
- [A first pass that was starved in a job's last second passed for lack of time](starved-in-the-last-second.md)
- [`status` advises a deletion that frees nothing](status-advises-a-useless-deletion.md)
- [`status` compared readings of different times](status-compared-readings-of-different-times.md)
- [`status` omits a kept log, and waits for an adopted job](status-omits-a-stray-log.md)
- [`status` left spares out of a circuit's `groups`](status-omits-spares.md)
- [`status` reported a loss while the holders were only away](status-reported-a-false-loss.md)
- [`status` showed a cut circuit at no gates](status-showed-a-cut-circuit-at-zero.md)
- [A subfolder behind a closed one was left out](subfolder-behind-a-closed-one-is-left-out.md)
- [The chance of success counted one turn of a loop](success-counted-one-turn.md)
- [The count of tries stood still while workers searched](tries-stood-still.md)
- [A subfolder that could not be listed passed](unlisted-subfolder-passed.md)
- [A circuit that Ctrl-C kept from being sent was called stale](unsent-circuit-was-stale.md)

### One failure was taken for another

A refusal, a lack of room or a lost machine was handled as if it meant something else.

- [A declined circuit waits for the largest node](declined-circuit-waits-for-the-largest-node.md)
- [The client of a deleted job founded groups until its deadline](deleted-job-goes-on.md)
- [`optimize` blamed `--time` when the cluster failed as a job began](failed-greeting-blamed-the-time.md)
- [A job is refused just after a disk is mended](job-refused-after-a-mended-disk.md)
- [One long line left others without an outcome](long-line-ends-save.md)
- [A circuit of many regions read as stale with no fault](many-regions-read-stale.md)
- [Owners that were taken away in turn failed their circuit](reclaimed-owners-failed-a-circuit.md)
- [A night with little memory lost the gain that it could not carry](short-memory-lost-carried-gain.md)
- [Pieces that did not fit the memory blamed the time](unfit-pieces-blame-the-time.md)

### The test was wrong

It raced, passed without running, or demanded what no promise gives.

- [The promise check demanded exit 0 from a job that could not save](check-demanded-exit-0-with-no-majority.md)
- [The promise check missed answers that were wrongly fresh](check-missed-stale-answers.md)
- [The promise check wanted a final result to be stale](check-refused-a-final-result.md)
- [Fault tests passed without running](fault-tests-passed-unrun.md)
- [The test of a huge batch needs a quick machine](huge-batch-test-needed-a-quick-machine.md)
- [A test of kept libraries raced the scrub](library-test-raced-the-scrub.md)
- [The test of locks had a deadline in its set-up](lock-test-had-a-deadline.md)
- [The test of a paused client failed now and then](paused-client-test-hung-up.md)
- [A test's purge outran the node that was to hear of it](purge-outran-the-node.md)
- [The test of rot failed now and then](rot-test-lost-its-cache.md)
- [Simulated cores planned their work as real ones do](simulated-cores-planned-as-real-ones.md)
- [The cluster's simulation ran out of open files](simulation-ran-out-of-files.md)
- [A test's node could not listen on its port](test-lost-its-port.md)
- [A test purged a job before its holders had seen it hidden](test-purged-before-holders-knew.md)
- [Some tests of nodes showed less than they seemed to](tests-that-showed-nothing.md)
- [Some tests were weaker than they looked](tests-weaker-than-they-looked.md)
