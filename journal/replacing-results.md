# Replacing a circuit and its proof together

## The problem

A result is two files. The [promise check](promise-check.md) killed a client as it wrote over an earlier result, and the kill fell between the two
renames. The new proof stood beside the old circuit, and `verify` refused them.

My first answer exchanged each file with the earlier one, and removed those afterwards. That moved the two calls from 503-612 µs apart to
184-270, and closed nothing. Nor was anything synced, so a power loss could take both pairs. And whatever had the name was replaced: a cheaper
result, or a file of the user's.

## Options

| Option | Against |
|---|---|
| Two links into a folder, switched in one step | Needs symbolic and hard links, and a crash leaves results that are no plain files |
| `verify` looks for the other half | It must need only the files that it is given |
| Remove the old circuit first | A kill then leaves no result at all |
| Append the new proof to the old, and let `verify` skip a torn tail | A damaged proof would pass, and the old half could not be dropped in place |
| One proof that leads to either circuit | Last night's pair is often for another input |
| **A bridge: one file with both proofs, which stands in while the circuit is replaced** | Both proofs are copied once |

The bridge needs only `rename` and `fsync`. The old proof is copied when the search starts and the new one as it grows, so the deadline
finds only the last blocks left to copy. A bridge may begin with a bridge, so any run of crashes leaves a pair.

On a virtual machine with a slow disk, a loop that rewrote six results lost power 24 times. All 144 pairs verified, and seven were found as bridges. The
earlier code came through the same test, so it shows that the bridge works and not that it was needed; the tests that kill at each rename show that.

Clients that share a folder lock it while they rename. Otherwise one's circuit could end beside the other's proof.

## Whose file is it?

A mark in the circuit would change every result's bytes, and earlier results lack it. So a circuit counts as ours if a proof lies beside it. If that
proof names this input, the pair is verified in full, in the background, and kept if it is cheaper. If it then fails, the circuit may be damaged or edited:
refusing would stop a nightly job and replacing might lose work, so it is copied aside.

The proof of a *different* input cannot be verified, and it does not name its result. At first such a pair was simply replaced, which lost a
user's own circuit that had been put there.

| Option | Cost |
|---|---|
| Always copy the circuit aside | A nightly job with changing inputs leaves a copy of every result, every night |
| The result's hash in the proof, or in the circuit | A new proof version, or other bytes in every result |
| The hash in `report.json` | Another batch replaces the report, and a killed run writes none |
| **The hash in an extended attribute of the proof file** | One more read of the result, not timed; where the attribute is lost, a needless copy |

## The best so far, without a cluster

A checkpoint copies the proof's finished blocks, ends the copy, and goes through the same three renames. It runs on one core, so its
wall time bounds its cost. All circuits share one gap: the sum of their last checkpoints' times, over 1.5% of the cores. Two million gates on four
threads for 120 s had four checkpoints, which took 4.9 s of one core, or 1.0%. On a budget of tries the
checkpoint is followed from the root by a second follower, because the moment of a look changes where a proof's blocks end.

## Gain that the successor lacks

An untouched result of another input was replaced outright, so [one bad night lost all earlier gain](bugs/bad-night-lost-all-gain.md).
The rule is now in `client/src/destination/replacing.rs`. These options were weighed by reasoning; only the last was built.

| Option | Against |
|---|---|
| Leave the old pair, and fail the input | `--from` would fail where a cold run works, and the folder would hold a result of another circuit |
| Always keep the last N pairs | N + 1 bad nights lose the gain, and good nights pay for N copies |
| Keep a pair unless its own circuit carried from it | Circuits are matched by content, so another input may need it |
| Keep it unless the new gain is as large as the old | An edit that removes gates leaves a copy for ever |
| **Each input claims proofs and weighs them. A proof goes once every claim is met by a result on the disk.** | A run without `--from` also has to place the old diffs, in the background |

Gains are compared as costs, not as sets of diffs: the next run would start from the cheaper graph anyway. Of several weighed copies only the best stays.

With a new folder each night nothing is replaced, but the next `--from` names the bad night's folder. Copying the sources into it would come after the deadline, and not at all
after a kill. So a small mark, made at the start, names the folders behind it. It also tells the next run to look beyond an exact match, which is dear in a large folder.
At first the mark went once this run's inputs had all their gain, which [lost that of the others](bugs/mark-went-before-all-was-carried.md). Keeping it whole would list one more folder each night
for as long as any circuit is retired. So a run ends by listing only the proofs that it has not carried.

## When nodes do the carrying

Since owners run on nodes, the client no longer knows what each proof has for each input. Options, weighed by reasoning:

| Option | Against |
|---|---|
| The client places every proof again | That is the work and the memory that a thin client is rid of. |
| Claims come with each result | A proof may go only once *all* inputs have claimed. So all but the last result would copy their pairs, at the deadline. |
| **Claims go into the note of a circuit's first round, which the client hears of anyway** | About 40 bytes in control for each proof that is tried |

A result's own gain, in the search's gates, is an attachment of that result. The client takes claims and gain on the owner's word. A false word could cost an earlier proof, whose gain can be found again, and never gives a wrong result.
A circuit whose owner made no round has made no claim, so its pair is copied. The client chooses among proofs by the same code as the owner, and does so itself only as a stand-in whose groups give nothing.

A free layout is now carried too, so a night with no time can have another layout, on which the old diffs say nothing. The first guess was a flag for "the layout was not weighed". But time, memory, a stop and a missing `--from`
all lead there. So a proof whose layout would fit claims what a result must gain to be as cheap as its own, whatever the cause.

The proof of a huge circuit holds no copy of its input, so it has nothing for any other, and is replaced without a copy.
