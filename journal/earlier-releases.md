# What each release up to 0.3.0 changed

The [changelog](../CHANGELOG.md) has their upgrade steps and formats.

## 0.3.0

### New

- `--layout free` places and routes an unrouted circuit on a map, may move a routed one, and without a map may end in a permutation. Measurements follow their qubits. The proof declares where each qubit starts and ends, and `verify` accepts that only with `--layout free`. The default stays `keep`. See [layouts](../docs/devices.md#layouts).
- Each circuit of `report.json`, and `verify --json`, have `layout`. It is `null` unless qubits may have moved.
- Both passes take `layout="free"` and hand the layout on, as Qiskit's `TranspileLayout` and as pytket's implicit permutation and maps. With `proofs=FOLDER` they keep their proofs.
- Qiskit's `RegraftPass(target=...)` takes gates, pairs and directions from a `Target`, without its dead pairs and qubits. `optimization_method="regraft"` runs it as a transpiler stage.
- `optimize --from DIR` (Python: `from_`) goes on from an earlier output folder. Circuits are matched by content, across new names, new angles, renumbered qubits, reordered gates and local edits. The report has `carried` for each circuit and in `totals`.
- `regraft compare OLD_DIR NEW_DIR [--json]` lists what got better or worse, and exits with 1 if a circuit is worse or missing.

### Speed

- A search begins about 20 ms after the call, not 350 ms. The built-in libraries are prepared when the program is built. A library from a file is prepared on first use and kept in `~/.cache/regraft`; `REGRAFT_CACHE=FOLDER` moves that, and `REGRAFT_CACHE=` turns it off. `verify` checks no proof by either.
- A short run publishes its wins in ever shorter stretches, so far fewer are lost at the deadline.
- Routes are annealed as a whole, which helps wide routed QAOA most.
- Without a coupling, the scout skips blocks that seldom have another way, and its last trek is longer.

### Lost data and false claims

- `verify` refuses a result that its input's readers take for another program: one that acts on other qubits in Braket or PennyLane, gains or loses the definition of a kept Quantinuum call, or is of another edition of OpenQASM 3 where that matters. It accepts none only because an earlier release would have misread it. `explain` checks all the diffs of a proof.
- A fresh read needs the catalogue and most replicas of each spare. Without them it is stale, where it could be worse than an earlier one. `store export` notes its best as `store best` does.
- A restart does not reopen deleted groups, which left them stale after `undelete`. A second deletion does not make a stale job fresh.
- A job that overruns does not say that no node has a search thread when one has.
- A catalogue node that hung or was down through a restore or `undelete` does not delete the job again. Running nodes take back a deletion that the catalogue has lost.
- `store save` says `missing` only once a majority has said so.
- Reads of a group from `store create` heed its spare and note their best, so a return to an older best is stale, and `status` names it.
- A `fetch` at the end of a job cannot beat its final result. After Ctrl-C a job waits up to about 8 s for a cluster that still answers, so that it ends fresh.
- Restoring a node from a copy of another history (one run apart, or left behind by a whole restore) no longer deletes jobs, but for a [known issue](../docs/known-issues.md). The node drops those deletions and logs them.
- A deleted job is set aside for seven days, and [can be had back](../docs/operations.md). A rolling backup, an undone upgrade or two foreign folders no longer delete a live job. Moved folders and damaged logs no longer undo a deletion.
- The scrub reads all of each log and library from the device. A log that is overwritten under a running node acknowledges nothing more. Damage loses only the frames that it has hit.
- A group that stays down to three replicas for 20 s gets a spare on running nodes. `status` shows it (`spare_of`), and reads fall back on it, as stale. A client saves each group that is out of reach before it exits.
- If the catalogue's disks are lost or go back, the other nodes give it back their jobs' entries. A data folder gains `jobs/` for that.
- A result is final only once the catalogue has recorded it, and every later fresh read gives that result. A fresh read that finds a new best records it too, and is stale if the catalogue cannot save.
- `status --wait` passes only if every replica has caught up and every group can save. `status` no longer claims a loss in a sound job, or lists a retried circuit twice.
- A short job exits with 1 if full disks or too few machines keep it from saving. A `--time` that is too short for an answer is not blamed on the cluster.
- New jobs end fresh after a blackout that one machine does not survive.
- After a failed sync, a node reads its logs and libraries from the disk and not from the cache, so it cannot acknowledge what was never written.
- A fresh best no longer goes back when a replica starts from a closed log that is damaged or old. Such a log becomes format 4, which 0.2.0 cannot open. Earlier logs open unchanged.
- Circuits whose first steward is dead or paused are searched like the others. A node started with `--threads` against `search = false` finds unsearched circuits as other nodes do.
- A circuit whose replicas answer but cannot save moves to a new group. If it cannot, it has a `fault` and `optimize` exits with 1. So has a stale result that gained nothing, if a cause is found.
- `status --wait` exits with 1 if a disk is full (the new state `full`), if nodes answer but cannot reach each other, or if a job has lost a part. `status` without `--wait` still exits with 0. A node with under 1 MiB free gets no new circuit.
- After the catalogue or a group is wiped or goes back, `fetch`, `store best` and `store export` say `stale` where they can tell, and `fetch` exits with 1 and names the loss. `cluster delete` finds a job that the catalogue has lost.
- Python warns (`RuntimeWarning`) if the time ran out before a circuit was searched, or a result is stale.
- `fetch` checks a job of a release before 0.2.0 against its input files and its map, and no longer returns a misreading or a gate against the map. `--inputs` checks a later job too.
- Locks work on NFS. An `--out` or `--rewrites` on a file system that cannot lock is an error: mount it with locks, or write elsewhere.

### Results

- A warning names each input for which a map's directions are dropped. With `target=`, a map file sets directions as a list does.
- PennyLane refuses a result whose `ecr` it would run on the wrong wires. Braket reads the result of OpenQASM 2 with no include and `ecr` or `iswap`. Aer runs an opened definition's store to its register.
- A large `rzz` circuit with a free layout is lowered, with a warning, if `--time` is too short to route it twice.
- Quantinuum's kept `cp`, `cu`, `rccx` and `rc3x` count in reports and `verify` by the two-qubit gates that they lower to. A free layout that cannot place them lowers them as the include defines them. An earlier result that lowered calls which this run keeps is copied to `.unproved-N`.
- `--layout free` adds only swaps and turned gates to a circuit in `rzz` and its kin, unless it is cheaper lowered. Such a result has `layout` and no `unchanged`. It leaves no `ccx` beside them. `verify` and `layout.two_qubit` count them as one each.
- A cat state with no reset is held whole, however it is used.
- `--layout free` routes teleportation, and finds a layout with no turned gate for a library that turns none.
- A release's cheaper placed result is kept and written anew.
- With no include, `measure q -> c;` keeps its arrow, `reset q;` stays whole, and an own `rz` beside an own `ecr` gets a result.
- A few `rzz` in a large circuit no longer shorten its search.
- With `target=`, the Qiskit pass opens definitions with classical code, and does not double native gates that need only placing. A free layout's spare nodes are in pytket's maps inside a `SequencePass` too.
- A cheaper result of an earlier release that a rerun keeps is written anew, with its measurements in order and angles that PyZX reads rightly. Its proof stays.
- **`--rules auto` is the default.** A circuit in a device's gates (`cz`, `ecr`, or `cx` with `sx`) comes back in `rz`, `sx`, `x` and that gate, also from Python and both passes. One batch may use several libraries. For the old behaviour give `--rules h-x-rz-cx`, or `rules="h-x-rz-cx"`.
- **No result is worse than its input.** A circuit in `rzz`, `rxx`, `ms` or their kin comes back as it is unless fewer `cx` will do. So does one whose best result removes no two-qubit or T gate and is larger or deeper. Such a file has its own gates: a program that expects only `h`, `x`, `rz` and `cx` must give `--rules h-x-rz-cx`. With a named library the comparison is made in its gates; no option brings back a deeper result that removes nothing.
- `verify` and `explain` find a built-in library from the proof.
- New built-in libraries `rz-sx-x-cx` and `rz-rx-cz`. OpenQASM 2 results define `p`, `cp`, `ecr` and their kin with exact phases.
- Each circuit of the report has `library` and `unchanged`. The top-level `library` is the one that most circuits had. Under a device's library, `before.gates` and `before.depth` of a circuit in those gates are now its own.
- **Syndrome extraction keeps its two-qubit gates in their order**, flags included, so a code keeps its distance. `--syndromes free` (`syndromes="free"` in Python) gives the old behaviour. The summary names such circuits, and the report has `syndrome_gates`.
- **The measurements that end an input end its result, in their written order.** Others keep theirs wherever the gates allow. No option gives the old order, which was arbitrary. The Qiskit pass keeps this order when it is called on a circuit.
- A result runs each pair the way its input was written. A `swap`, `iswap`, `dcx`, `cswap` or `cz` no longer makes a one-way pair two-way, and a file's own `cx` or `ecr` keeps the direction of its body, also in kept statements. `--coupling all` allows both directions.
- A result is written for every tool that reads its input. An OpenQASM 3 file with no include gets none. If it has only gates that Braket and PennyLane share, its result says `cx` and defines it. For the old behaviour, put `include "stdgates.inc";` in the input, or for `cnot` one gate that only Braket has, such as `i`. Braket's own exports come back as before.
- An angle with both π and radians is written `3.141592653589793/2+0.3`, which PyZX reads rightly and which is still exact. `euler` is written `ℇ`. In OpenQASM 3 a bare `barrier;` or `delay` stays bare. A Braket result no longer names qubits that its input left idle.
- A Braket file that puts a control on its own gate with a `gphase` is refused, since Braket ran it and its result as different circuits. Move the phase out of the gate.
- Past 24 unbound parameters in the global phase, the Qiskit pass writes `p` for the `rz` that can hold it; `rules="h-x-rz-cx"` gives only `rz`. A phase too long for QPY becomes `GlobalPhaseGate` instructions.
- Syndrome extraction is also held in subroutines, in stim's export, after a rotation, in routed codes and in cat states.
- An `unchanged` result is never lowered, and reports and `verify` count it in its own gates. pytket's native gates count as one. `unchanged` has the new reason `more_rotations`.
- With no include, results keep `c = measure q;`, `bit[2] c = "01";` and a gate's barrier as they were, for PennyLane and Braket. `#pragma braket unitary` is held to the coupling map.
- `--layout free` keeps to the map's directions and its live qubits, and `verify` checks both. It keeps `rzz` and its kin if no swap or turn is needed, and a routed circuit's layout unless another is cheaper. It works under your own library, beside held gates and on very long routes.
- `fetch --inputs` checks placed and `unchanged` circuits too. `fetch` reports `carried`.

### Other fixes

- `verify` and `explain` refuse a proof that passes a [limit on work](../docs/proofs.md), and count its angles against the memory limit as they read them.
- A circuit or a spare behind a slow uplink is not begun anew for ever. `layout.two_qubit` counts Quantinuum's kept calls.
- The Slurm example goes on if more machines die while it starts again. An input that cannot be read does not keep the nightly unit from making room.
- Memory that a killed client had claimed on the nodes is free at once. A small circuit does not wait for memory behind large ones, and a halted region keeps the room for its next round.
- A cut-off worker whose tile is exhausted searches another circuit. A fifth new job shares a node's extra workers. A huge group's slow extractor is replaced within 5 s.
- A client that is out of memory stops waiting for it about 2 s after `--time`. `--rewrites` decodes only the libraries that inputs have. The error of an input whose result is not written names the cluster's fault too.
- The search keeps to the memory that is spare, so dense QAOA and ZZ circuits no longer abort nodes or a batch. With little memory long proofs are dropped, and `--tries` may give other bytes. A circuit whose route outgrows the memory fails alone.
- An `optimize` that runs out of memory leaves a report of what it has finished. It has a second, small process for that. A file that stalls halfway no longer holds up other inputs.
- A circuit that Ctrl-C kept from being sent is not stale. A worker that dies as it gives a tile back holds it for 3 s, not 20. `USR1` gives the Slurm example a result during its start too.
- Connections with no key cannot use up a node's files. A client's key cannot hand in a replica's entries.
- A corrected bit, or a last entry that is damaged everywhere, no longer stops saving.
- A moved group's late gain is carried on even if it returns after later rounds. A circuit is sent over a slow link if there is no other.
- A new job whose wardens are dead is searched within a tenth of its time.
- `--from` finds the gain of a renamed circuit, of renumbered blocks of one shape, and of older folders after an unreadable input. The nightly unit makes room on full disks.
- One Qiskit pass can serve several threads. For a target, it opens fractional powers and conditions rightly, and keeps to gates at a fixed angle.
- `verify` and `explain` accept right results of earlier releases that those lowered otherwise.
- A night that meets an outage, a signal, a kill or too little time no longer loses earlier gain. A replaced pair whose gain no result has is kept as `a.qasm.uncarried-N` and `a.proof.uncarried-N`; `--from` reads it and removes it once it is carried. The hidden file `.regraft-uncarried` leads `--from` on to the folder before a bad night's.
- Carried gain is in the result whether or not the cluster has saved it. Every cold start has a warning.
- `--from` no longer fails an input for a refused selection, or for lack of time or memory. A carried circuit moves from a lost group. The proof of an input's own name is always tried. Carried gain is no longer reported as `redone`.
- A rerun copies any hand-edited result, and one that is cheaper in its own library's gates. It keeps a cheaper result with held gates under another layout, and no longer keeps one that is off this run's map.
- `optimize` exits 1 with a `fault` if a carried circuit was never searched, or if a circuit could not save or had no worker from the middle of its search to the end.
- `--layout free` renames only the operands of kept statements, and the checker confirms that by a reading of its own. Annotations, units such as `s`, and variables could be taken for qubits, which gave a wrong result that verified. No gates cancel across a bare barrier in a block. Upgrade: run `regraft verify` on placed results with boxes, annotations or delays, and optimise again any that it refuses.
- `--layout free` takes whole registers and slices in the kept statements of OpenQASM 3, such as `c = measure q;` into an `output`, and a block whose gates join two of its qubits.
- The pytket pass composes a free layout with a `CompilationUnit`'s earlier maps. It replaced them, so results were read from the wrong qubits. Upgrade: compile such units again. To move a routed circuit on `gridNode` or registers of your own, give `coupling`.
- The Qiskit pass no longer adds angles that are not linear, which Qiskit 2.3 to 2.5.0 summed wrongly and 2.6 could fail to bind.
- With `target=`, and in the plugin, operations are opened by their definitions, never by their names, and the target is asked about every instruction of the result. Mixed pairs, Clifford+T and qubits in no pair work. What the target cannot run (an opaque gate, or a `reset` or control flow that it lacks) now raises `RegraftError`.
- Without `rules`, neither a target nor a wide pytket circuit makes a result worse than its input.
- The plugin with no map, and a target that allows any pair, keep a circuit that looks routed on its pairs. Upgrade: use `RegraftPass(coupling="all")` to lift that.
- Qiskit results keep their layout's registers and final measurements, and have `p` in place of a long phase under any library that was not named.
- A routed circuit no longer ends `stale` with nothing lost, and its steward no longer stays busy after the job. A long review keeps up with the search, so that Ctrl-C need not wait for it.
- A node under `ulimit -v` no longer aborts with memory to spare.
- The best of a small set of diffs no longer depends on the order in which they were saved.
- Every circuit is searched while any worker lives, however many searching machines are dead.
- A worker whose job has ended no longer idles during another job's first pass.
- A fresh `store export` is never dearer than an earlier export or `fetch`, and a `fetch` no longer makes a running job stale if that has time to go back to it.
- `cluster init` counts a node that moves to another node's host as that machine. Upgrade: check any `machine` lines that you have edited.
- `rules` commands and `generate` write a file whole or not at all. A `--rewrites` file of over 64 MiB opens. `cluster up` mends an empty `pid` file.
- A rare panic in the search is gone, and some stacks of Toffolis that went unproved are proved.
- A node that cannot reach most of the catalogue gets no new group, so a circuit that moves does not land on it again.
- The memory ceiling leaves out swap, and heeds `memory.high` (`MemoryHigh=`).
- The pytket pass needs pytket 2.8 or later.
- The Slurm example writes its results before the time limit, and refuses a TIME that the allocation lacks. End it early with `scancel --batch --signal USR1`.
- A coupling map with no pair is refused. For a circuit with no two-qubit gate, use `--coupling input`.

## 0.2.0

### Lost data

- A save counts machines by the cluster file as it is, also for the catalogue and after a node has moved.
- A passing read error cut an intact log. A replica that lacked its library came back empty. Any failed write or sync stops the node, and a failed read only its replica.
- Two jobs could get one ID, so that deleting one destroyed the other.
- `status` called a node ready without its data, and left out earlier rounds' groups, so replacing or retiring nodes could lose a job.
- Logs, data folders, connections and pid files are checked to belong to their cluster, node or process.
- A cheaper result of another edition of the library, a foreign `report.json` and a damaged `--rewrites` file were replaced. A kill during a rerun could leave a damaged proof.
- A closed or full standard error ended a client, or a node's replica.
- Nodes whose files are moved or removed under them never found a group anew, and a circuit whose logs are all gone reads as stale.
- Runs that share a `--rewrites` file keep what each other learned. A cheaper result by another library is copied before it is replaced.
- A region is halted before the next round is cut from it, so that round lacks no confirmed diff. Its room is claimed first. Gain that a group saves after its circuit has moved is carried on once it is back.
- A node restored with the cluster file of a catalogue of one or two confirms nothing alone.
- A closed group's best survives the replacement of its disks, and a job's groups confirm no diff after its end.
- Records are read from whichever group or spare shows them, also after a restore, a second move or the replacement of an old group's machines.
- Salvage keeps a diff whose parent is whole only on another replica.
- Inputs whose names are not UTF-8 keep separate results. A rerun keeps an earlier release's cheaper result if a bit has a gate's name, and copies one that seems to be of another input.
- One flipped bit in a large note of the catalogue, or in an old `owner` file, is survived.
- A reported best could get worse if a disk was replaced or restored after a client had died while closing its circuit.
- A command for a copy of a `cluster up` folder could reach the original, and delete its jobs.

### Wrong answers

- **A result could differ from its input and still verify**, if a subroutine or variable had the name of a built-in gate, function or constant, or two of a file's gates were spelt alike.
- Each result is read back and compared with what was proved before it gets its name. Writing takes about twice as long, within `--time`.
- A routed circuit stays on its pairs on devices with triangles, stars or up to eight neighbours, and one-way pairs keep their direction.
- A bare `barrier;` holds every qubit, kept statements keep their phase, and a result keeps its input's dialect and annotations.
- A result that is not marked stale is [final](../docs/guarantees.md#fresh-and-final). `fetch`, `store best` and `store export` are stale without a majority of the catalogue. A watch follows moves, and keeps its best through a delete.
- A result or a read is fresh only once extraction has weighed the saved diffs. Reads wait for that, up to `--timeout`. A job whose extractor is away at its end is stale, and a later `fetch` has its gain.
- A result is final only after its extractor has reviewed all diffs. A cluster job keeps time for that, so its search is up to 15% shorter, and Ctrl-C can take 10.5 s on a large circuit or batch.
- A round that a restore has left without a proof does not count as the best, and its job goes on from the round before, also under a running client. A round that was held up does not displace the one being searched. One whose group has lost every log makes the answer stale. A selection in a cut circuit's own group does not count.
- A kept definition captures none of the file's names, keeps the types of its arguments, also under a standard gate's name, and keeps its annotation. A long file is read alike on any number of threads.
- A group's `index` is sealed with the node's key, so a forged one is not used. The first start makes it anew.
- A result that is the input because a gate of its best cannot be turned round is stale, with a warning.
- `status` names a node whose cluster file lacks one of its peers or has its former address, and lists a circuit's spares under `groups`.
- A review weighs every saved diff against its rivals and sequels, however far apart they were saved. If its node lacks the memory, a replica with room takes over, and results are stale meanwhile.
- With costs on one-qubit gates, `optimize` returned inputs dearer than they came, and spent its gain on turning gates round. A timed run never replaces its own result by a dearer one.
- Results keep to a coupling map's directions, also if the input has swaps. Both passes refuse kept operations that are off the map.
- The report's `before` counts the T gates in a library's definitions.
- A start checks the proofs and selections in its logs, and takes about twice as long.
- A better diff is chosen even if the extractor has rested or restarted since it chose a rival. So is one that a cycle kept out, once a later diff breaks that, and one whose rival is in an earlier release's best with too many T gates.
- `verify` refuses malformed lemmas. The store refuses a selection that raises the T count, and a rewrite that makes a gate which is only defined.
- `fetch` returns nothing dearer than an input in the library's own gates, and it and `verify` count that input as `optimize` does.
- A Braket verbatim box opens and closes on lines of its own, as Braket's noise simulator needs.
- `store best` is stale for a cut circuit whose first round is not in the catalogue. A client does not follow the catalogue of a node whose cluster file is out of date.
- `store save` answers `unknown`, not `missing`, while most replicas are down, stopped or catching up. Each line gets an outcome even if the group cannot be looked up, and a deleted job's bare ID gives `deleted`.
- A file's own `ccz`, `swap` or other standard gate keeps the pairs on which the file spells it.
- A Quantinuum result says `cu1` for a library's `cp`, or defines it. Cirq reads a result's `ecr`. A Braket result leaves idle a qubit that the file's own gate does.
- A rerun replaces an earlier release's cheaper result that has more T gates or other rotations than its input, and keeps a copy.
- A circuit that full disks or a lack of memory keep out of the store has that as its `fault`, and `optimize` exits with 1.

### Crashes and hangs

- `store export` works on every group, with the group's own library.
- The passes take graph states, multiples of π times a parameter, and hundreds of parameters. The pytket pass cancels a rotation against its inverse. A pass deletes its job from the cluster, also if it is interrupted. The Qiskit pass's result binds about 30 times faster with thousands of parameters.
- `verify` and replicas bound the memory of each rewrite. A bridge has at most 32 proofs.
- `--time`, Ctrl-C and SIGTERM end the waits for the output folder, a stalled input and an absent cluster. `fetch` exits with 130 on a signal.
- A small file that lowers to many gates could end a whole batch at once, unsearched.
- Catching up fetches each page about once. Four intact replicas save. Jobs can be deleted on full disks, and new ones leave room for that.
- Deleting a running job ends its client, and over a thousand cut circuits no longer stall it.
- Nodes that are not started do not block placement, and nodes leave a catalogue replica that lags.
- Rule files at the documented limits load.
- Memory follows the wires in use, and neither long sums of parameters nor the shortening of a long proof abort a node. An empty disk copies 16 circuits at a time, a library goes with its last job, and the next run removes a killed client's `.part` files.
- A new job gets a worker while all are in first passes; for that a node may briefly run more search threads, as far as its memory allows. A circuit that no worker could reach has a `fault`, also if it has moved since.
- Workers search on when a partition keeps the next round from them. A circuit moves whichever nodes have died or stalled, and can then be fetched without its old replicas.
- The report's `gain` survives takeovers and moves, and its `rounds` counts a move even if the old group ends best.
- Workers leave an extractor that is stuck, or cut off from the other replicas. Stopping a node for a few seconds throws no first pass away, and a starved one gets a rival.
- Earlier takeovers do not delay the replacement of a paused extractor. A worker that is cut off while it rests searches again within 8 s.
- Slow stages keep to their budgets on circuits that repeat, such as large multipliers.
- The time kept for a job's end follows the distance to the cluster and the speed of the output folder's disk. If that disk stalls, the unwritten inputs fail with exit 1.
- A reader of standard error that has stopped reading blocks no client or node. `store export` removes its scratch files on a signal.
- A node notices a disk that stalls in any call. No start ends for lack of room or inodes, and such a node removes deleted jobs, also under `cluster up`.
- Restarts do not make later saves larger, and a repair does not double a log.
- A machine whose clock has fallen back to 1970 can reach the cluster. A command that cannot start a thread exits with 2.
- The Qiskit pass takes an angle that has folded to a negative number, and the pytket pass a shot number.
- Nodes and clients keep within their memory. A circuit that does not fit, or is too large to be read, fails alone, and `store create` answers `busy`. Jobs that have ended or are deleted give way to new ones. A node that lacks the memory for a replica stays up, says so in `status`, and copies it once there is room.
- A client that nears its memory limit ends the search, writes every result and exits with 1. `fetch` takes only as many circuits at once as fit.
- A very slow machine's first pass goes to the next worker. A short batch keeps time back for every circuit's first pass, and so does a node with many threads on a slow link.
- These are read: a redefined gate under a kept modifier, a block's alias or a parameter with a global's name, two kinds of renamed gate, high powers of negative numbers, and fractional ones of zero.
- A slow reader on a socket or a non-blocking pipe gets the whole summary. A terminal that has hung up counts as closed output.
- The Slurm example searches when only its first machine starts.
- In a large batch with little time, a circuit's first turn leaves routing and the scouts for later. A replaced node is sent a rule library a few times, not once for each circuit.
- A result is not left stale because two of its replicas fall silent just as it is made final.
- An input that leaves too little memory for a local search is written unsearched with a `fault`, or fails at once. A client that runs out of memory says so, and exits with 2.
- `cluster up` refuses at once while its nodes run another release, and leaves the cluster file as it is.
- `rules` and `generate` leave no part of a file that they cannot write whole.
- A batch reads large files, short files of many gates, and pipes within its memory. A circuit that waits for the nodes' memory holds up no other's first try.
- A `fault` names the replicas that are down or cut off, if too few are left to save.
- A worker that dies while it saves a harvest loses its tile after about 3 s, not 20 s.

## `e74ece1`

### Fewer gates

- Routed circuits are [routed anew](../docs/devices.md), with proof. They are unrouted, optimised and routed again on the device's pairs, and end on the permutation that they had.
- Swaps that Qiskit's levels 2 and 3 merge with a `cx` or an `rzz` are taken out where that is exact: in `cx` and `cz`, but seldom in `ecr`.
- Pauli networks and Clifford stretches are also rebuilt on a device's pairs, for up to 32 qubits. So are the parity checks of a surface code.
- Toffolis and CNOTs that are undone later, and whose result nothing reads, are dropped. That includes a table's unread columns. The other Toffolis of such a mirror take three CNOTs each.
- A mirror may hold gates with three controls, Margolus gates and Fourier transforms, and may undo a table by running it again.
- Runs of gates with three or more controls are rebuilt, however each was spelt: tables of rotations or bits, dense oracles on up to nine qubits, and oracle terms that can share their prefixes.
- QAOA and Trotter circuits with four or more rounds are searched once for all rounds, whatever their angles. That takes up to two thirds of a circuit's time, and its gain shows when it ends.
- Fourier adders under two controls, as in Shor's algorithm, lose most of their spare `cx` in the first pass.
- Pairs of Toffolis lose their control in circuits that were controlled gate by gate, as Qiskit's `.control()` does.
- Where walks stall, a scout searches without a proof, and only its result is proved. It takes up to 10% more off unrouted circuits, and more off routed ones. A block that repeats is searched once for all its copies.
- A long Clifford stretch is rebuilt in the first pass, and chemistry circuits no longer miss their networks by chance.
- Large table look-ups end lower, and vary less between runs.
- Inputs spelt in `rxx(pi/2)` or `rzz(pi/2)`, with reversed `cx`, `cz` or `ecr`, with Pauli gates moved through them, or with three CNOTs for one, lose about as much as in `cx`.
- A result never has more T gates, or more other non-Clifford rotations, than its input. The extractor also leaves out diffs from `store save` that would raise either count above the root's.
- Each stage of the first pass is budgeted by the time left and by what it gains, under `--tries` too.
- **Worse:** a routed circuit that is given only a few seconds often ends higher. A large Toffoli circuit can keep twice as many gates after 6 s, and catches up by about 17 s. A short run can leave more one-qubit gates.

### Rules and proofs

- Any library gets the whole search. What the search needs is derived from the listed rules as lemmas, which the checker replays. `explain --lemma N` expands one.
- `rules check`, `optimize` and the report name each stage that a library cannot support, and the rules that it lacks. `rules complete` adds them, and `rules import` does so by itself. The built-in library has 23 more rules.
- `rz-sx-x-cz` gets every stage in one run, and `rz-sx-x-ecr` is new. Their one-qubit gates are merged by a last pass, and no longer searched. Rules may name `h`, `x`, `rz` and `cx` where those are only defined.
- The same rewrites take about two fifths of the steps of proof. A rewrite may have 65,536 gates a side, up from 16,384.

### Inputs, results and reports

- OpenQASM 3's slices, aliases, constants and modifiers are read. Its loops, boxes, pragmas and classical code become fences, so the rest of the file is optimised.
- Braket's and Quantinuum's files are read, and come back in their own [dialect](../docs/inputs.md#dialects). A folder also stands for its `.qasm2`, `.qasm3` and `.openqasm` files.
- A coupling map may be comma-separated or a JSON list. `--coupling` defaults to [`auto`](../docs/devices.md), as do the Python API and both passes. The pytket pass keeps a placed circuit on its pairs, and no longer imports a private module.
- Results are synced. After a kill or a power loss at any instant, `--out` holds a pair that verifies; its proof file may be a [bridge](../docs/proof-format.md#bridges). A replaced file keeps its mode.
- A circuit in `--out` that lies beside a proof of another input or library is copied to `NAME.qasm.unproved-1` before it is replaced, unless it is known to be an untouched result. A result of an earlier release gets one such copy when its input or library changes.
- Long OpenQASM files are read and written on all cores.
- Without `--cluster`, a run writes its checked best as it goes.
- The summary and `report.html` give the two-qubit gates as written, as lowered and as left, and claim no cut when the file's count rose. They name the circuits that stayed on their pairs.
- [New in `report.json`](../docs/report.md): `stages_off`, and for each circuit `written`, `coupling`, `stages`, `fault`, `kept`, `rounds`, `regions`, and the counts `t` and `other_rotations`. A rule's `gain` is now its share of the net gain.

### Clusters

- A large or crowded circuit is cut into [regions](../crates/roles/README.md#owners-and-regions) with their own replicas, and cut anew in rounds. It keeps one best and one proof.
- In a short job a crowd shares the first pass. A long job gives up to 2.5 million gates their first pass uncut, which gains little in the first minute and ends up to 2% lower.
- A running circuit whose group is out of reach goes on in a new group, from its checked best, even if the client has gone.
- A circuit's extractor changes only by a saved [takeover](../crates/roles/README.md#takeovers), when it makes no progress, and workers keep their tiles through it. So the first ready replica is no longer always the extractor. Nodes have a new reading, `takeovers`.
- Starved nodes, and nodes behind slow links, are replaced as extractors and lose first passes that others wait for. A new group avoids nodes behind links of about 100 kB/s or less.
- One flow control follows the store's measured rate. Unchosen diffs no longer travel with tiles; the store's merge queries are unchanged.
- With one of a group's five machines gone, the other four go on saving after a restart, also for the catalogue. Their reads are marked `stale`, also by `store contents`, `digest` and `merges`, until the fifth is started or replaced. `status` and the errors name it.
- Damage to a log costs only the damaged frames. A flipped bit is corrected, and nodes scrub their logs and repair them from peers. A damaged `owner` file no longer stops a start.
- One bad circuit no longer stops its node. `status` lists stopped replicas, with the cause.
- Thousands of small circuits are cheap. Replicas share a pool of threads and close idle logs, a library is stored once for each node, and every circuit of a large batch is searched early. Of more than 512 circuits the smaller ones end early, so that all are written by `--time`.
- A new job gets a worker within a tenth of its time, whatever else runs. Every job keeps 2.5% of its time in hand, up to a second.
- A node that has been idle for two minutes keeps only the most useful 24 MiB of its rewrites.

### Fixed

- **`verify` could accept unequal circuits**, if a file defined a gate that agreed with a standard one only at the sampled angles. That is now decided exactly.
- A lone carriage return inside a `//` comment is refused where line ends are mixed, since readers differ on what follows it. `verify` gives no number for a symbolic global phase.
- A cluster of three saved on two machines, and nodes that shared a host counted as different machines.
- With three disks wiped one after another, a replica that caught up from all four peers could miss a saved record.
- Rotations whose sum would pass a limit on angles stay apart. Their merge spoilt the run, and on a cluster its stored record. A record that could not be read back is now refused, and a log that holds one opens without it and its descendants.
- A merged angle whose numerator and denominator both pass 1e300 is written so that readers which use floats get its value.
- A circuit that a fault kept from being searched looked like one with nothing to gain. It is now named with its cause, and its checked result is still written. If a thread is refused during a job, every circuit that gained nothing is named. Mere lack of time gets a warning.
- A disk that is stalled when a job starts no longer uses up the time for searching.
- `fetch` fails, and writes nothing, for a circuit whose best it cannot read or whose job is deleted meanwhile.
- On a starved machine a small circuit could end as `exhausted` without the gain that had been found, and some wins of a tile could stay unpublished.
- No deadline compares two machines' clocks.
- The progress line counts each worker once.
- Under `ulimit -v` the allocator no longer reserves the address space away.

## `b029919`

- Full Fourier transforms on hundreds of qubits are halved in seconds. They used to lose nothing in a short run.
- Chemistry circuits, and layers of phases on three or more qubits, are rebuilt as Pauli networks on up to 64 qubits. Large UCCSD and molecular evolutions and higher-order QAOA end with up to half as many `cx`. Their proofs are larger.
- Clifford stretches on up to about 48 qubits, and dense stretches of `cx`, shrink to what their width needs.
- Equal Toffolis cancel, so a reversible circuit followed by its inverse vanishes within a tile.
- A Toffoli and the one that undoes it leave the first pass with three `cx` each, if their controls keep their values meanwhile. That includes the seven-`cx` spelling of RevLib's translations.
- Each column of a table look-up is rebuilt from the partial sums of the others, which leaves up to a tenth fewer `cx` in a dense table.
- A circuit's first pass is done on a few large tiles, so many cores no longer end worse than one on routed circuits, ladders and multipliers.
- Walks gain about 1.5 times as fast, and their proofs are pruned.
- A worker that holds a tile for long no longer loses the wins that build on a diff with no gain.
- In a crowd of hundreds, every worker gets a tile before any gets a second, and far fewer steps reach the store.
- A busy replica uses its machine's other cores to replay proofs.
- A client that is killed while it replaces an earlier result loses neither that nor the new one, on a file system that can exchange two files.
- A worker that is waiting for its first tile has something to search in a partition.

## `b76ad79`

- `fetch` names the inputs that a killed client never sent, and works while the catalogue has lost its majority.
- A job on a cluster prints its ID however soon it ends.
- `store best` and `store export` fail when no replica answers. They used to give the bare input, marked stale.
- The first pass is faster and makes a third as many diffs. It also shares `cx` gates between wires, which leaves about a tenth fewer in table look-ups.
- Rows of Toffolis are stacked, which leaves large GF(2) multipliers with under half as many `cx` as before.
- The first pass sees through circuits that were compiled to `u3`, `sx` or `cz`, and finds swaps that are spelt in `cz`, `ecr` or one-way `cx`.
- With `rz-sx-x-cz` the first pass shortens runs of one-qubit gates, so a short run leaves fewer of them in a large circuit.
- Fourier transforms come down to one `cx` for each phase and one for each qubit in the first pass, in whatever order their phases are listed.
- Dense layers of two-qubit phases, as in QAOA, take little more than one `cx` a phase in any order. Ising evolutions on chains and lattices lose a sixth to a quarter of their `cx`.
- One circuit takes hundreds of workers. They search on for some seconds while their diffs wait for the store.
- A circuit that repeats is first searched in one piece, which cuts it by up to a fifth more on many cores. Several openings are raced on a part of it, so its result depends less on the seed.
- Workers on one circuit pool what they learn about how to search it, which is worth up to twice the time on 16 cores.
- Walks gain faster, which leaves about 0.5% fewer `cx` after a few milliseconds for each gate.
- An extractor cuts tiles twice as fast, and its graph takes a quarter less memory.
- The Qiskit pass adds a third less time to a run, and the pytket pass two fifths less on wide circuits.
- Hosts, coupling and rules files may have lone carriage returns as line ends, and hosts files a byte-order mark.
- The systemd examples restart a node after `SIGTERM`, keep its data private, and count a stopped batch as done. Copy them again.
- The Slurm example cleans the machines' disks after `scancel` or a lost machine.
- Walks find shorter paths between two qubits. The built-in library has more rules and a new ID; `verify`, `explain` and `--rewrites` take files made with an earlier edition of a library. Recipes have `append` lines.
- The client writes proofs as the job runs, and no longer holds them in memory. It needs more room in `--out` meanwhile.
- `--time` holds on slow or busy machines, and for inputs that expand when they are lowered.
- A replica's memory no longer grows with the number of diffs, it takes them faster, and its slowest saves are about four times quicker.
- A replica goes on saving while it takes over as extractor.
- Finished jobs give back their threads and memory after five minutes. Idle and waiting nodes send far fewer packets.
