# Where the documents contradicted each other, or promised less

A model listed every promise of `a729cc34`. It found 15 contradictions, and 17 promises that were weaker than at `e74ece1`. Each has one of four verdicts:

| Verdict | Meaning |
|---|---|
| Option | The user asks for it, so it stays. |
| Forced | The stronger promise is impossible, or would break a greater one. |
| Wording | A page described the product wrongly, and is corrected. |
| Bug | A caveat stood in for a fix. It is in [bugs](bugs/README.md) once fixed, and until then in the README's known issues. |

## Contradictions

| | What | Verdict |
|--:|---|---|
| 1 | `--allow-few-hosts` and local runs save on fewer than three machines. | Option |
| | Folders of another history delete jobs, or bring them back. | Bug |
| 2 | Two stages of a layout use no listed rule. | Option: `optimize` and `verify` both need `--layout free`. No local rule can say that a qubit ends elsewhere. |
| | A number within one part in 10¹⁵ of a multiple of π is read as that. | Forced: no double is π/4, so no tool's export would have a T gate. It is the input's meaning, for `verify` too. |
| 3 | A final best may be beaten after two lost disks. | Bug |
| 4 | Some gain is redone or undone. | Bug |
| | Large conflicts get a local search, and not the cheapest set. | Forced: that is a heaviest independent set, which is NP-hard. Small ones are exact, in any order of arrival. |
| | Merge results agree only for the same selection. | Wording of the brief: a merge is of a selection, and replicas with the same diffs agree on each. |
| 5 | Some jobs and right results of earlier releases are refused. | Bug, except where that release [misread the file](one-reading.md). |
| 6 | `--time` holds under any fault, and results are written however late. | Bug, where a run can keep both. A disk that never answers makes that impossible, and losing the result is worse. |
| 7 | Every load proves every rule, and an image's rules are proved at first use. | Wording: an image is made only of a text that was proved whole. |
| 8 | Every tool that reads the input reads the result, but for five cases. | Bug |
| 9 | No result is worse than its input, but some have more two-qubit gates. | Bug by default. Option with a named library, in whose gates the comparison is made. |
| 10 | `status --wait` passes a group on too few machines. | Bug |
| 11 | Fresh needs three answers, or two of three. | Wording: it needs a majority. In a group of three, every replica holds each saved diff. |
| 12 | An edit keeps every step that does not rest on it, and can lose most of the gain. | Bug: in one large rewrite most steps rest on the edit, though the gain need not. |
| 13 | `--from` carries what holds under a free layout, or only if placed as before. | Wording, for the first is right. That the layout is not carried is a bug. |
| 14 | Python's `verify` also takes `layout`. | Wording |
| 15 | `rules complete` adds "the fewest" rules. | Wording: it leaves out what it can derive, and proves no minimum. |
| | `--version` says 0.2.0, with whose nodes this build cannot mix. | Bug |

## Weakened promises

| What became weaker | Verdict |
|---|---|
| Layouts use three unlisted equalities. | Option, as in 2 |
| A fresh result may be beaten, or an older best read as fresh. | Bug. Forced only if all five disks go back and nobody had read the best: nothing is left to tell. |
| A job's group takes no diff after its end. | Forced: a later diff would beat a final result. |
| Inputs fail in a short time, and results come late. | As in 6 |
| A job's time no longer stands still in a blackout. | Forced: `--time` is a deadline, and both cannot hold. |
| Two failures cost a takeover, where they cost no pause. | Forced: a silent node cannot be told from a slow one without waiting. Saving does not pause. |
| A takeover needs over 5 s in a huge group, or after four in a row. | Bug |
| A worker with an exhausted tile idles, and a fifth new job waits. | Bug |
| A halted region waits. | Bug |
| On five to seven machines a group may be lost with the catalogue. | Forced while both have five seats: two sets of five among seven share three. It stays listed. |
| A cheaper result is replaced, with a copy, if it lacks kept syndromes or has more T gates. | Forced: it is no valid result of this request. |
| `--out` must be able to lock. | Forced: two runs could otherwise pair one's circuit with the other's proof. |
| Running out of memory leaves `.part` files. | Bug |
| A conditioned gate may differ by a phase in its branch. | Forced by the proof's one global phase. The phase of a classical branch cannot be observed. |
| Some old proofs are refused, and old jobs need their input files. | As in 5 |
| Images are proved at first use. | Wording, as in 7 |
| Old folders are safe only two at a time, and jobs may vanish or return. | Bug, but for histories that cannot be told apart |
| `--metrics-port` serves without a key. | Option |
| Very long angles, over 32 proofs for a bridge, and circuits that lack memory are refused. | Forced: each is a stated limit, without which a small file could take any time or memory. A limit that refuses the program's own work is a bug. |
