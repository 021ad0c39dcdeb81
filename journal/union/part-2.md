# Uniting the checker, `verify`, the promise check and the Slurm script

## What was ported, and how

| From the release | In the union |
|---|---|
| `Budget`, and the limits on angles | One `Allowance` holds memory and work. A cut or a part takes 256 units of work for each gate, in place of the fleet line's byte. Each region's placer pays for the angles of its largest rewrite before it decodes them, since parts run side by side. |
| One large block at a time | As it was. Nothing under that lock hands work to the pool, so it cannot deadlock. Its comment now says so. |
| Long layouts, places left out, a routing alone, the audit | As they were. `layout_stages` and `given_input_of` share the limits, and give nothing for a routing alone. |
| What readers go by, the device's checks, reordered measurements | Generic over `Gates`, so that a huge circuit is never listed. |
| Eras, written directions, the counts of `verify` | `commands/verify/verdict.rs`, on sliced files. A batch gets the same verdict, and prints the same notes after each name. |
| `explain` places every diff | Also follows all cuts and parts, with their spellings. |
| Proof version 5 | [6 for cuts and parts](../proof-version-6.md), which 4 and 5 may not have. |
| `judge_exits.py` | With the fleet line's excuses for a bad input and a client that is cut off. A successor counts as a majority, by the seats that `status` showed. |
| Nine scenarios | Under their names. `regions-gone-back` rolls back the folders of the groups, since all five disks also hold control. `after-a-blackout` leaves a voter dead. `catalogue-lost`, `catalogue-behind` and `wardens-lost` are synonyms. |
| The Slurm script's early signal and further starts | With the fleet line's handling of a cancelled job. A cluster now starts with two thirds of its machines, so the release's test of a second start would have had none. It now loses two of four and then one of two, and counts the starts. |

Three scenarios waited for a deleted job's folders to go. Those now stay for seven days. So they wait until the job is hidden, have it back, and the judge demands the bytes that it had.
That folders go in the end is left to the tests in Rust. No second reader has checked this change, nor the two in the table's last rows.

## What was dropped

`qubits_of`, for the release's `busy_qubits`; `Spliced::forget_cuts`; and the recorder's `apart`, which kept groups off the catalogue's nodes.

## What was mended

- [A result that had lost its include was valid](../bugs/result-without-its-include-was-valid.md).
- [Long angles lifted the limit on work](../bugs/long-angles-lifted-the-limit.md).
- [`status --wait` passed a node that control did not hear](../bugs/wait-passed-a-node-that-control-did-not-hear.md).
- `verify` and `fetch --inputs` [dropped a map's directions in silence](../bugs/directions-dropped-in-silence.md). Both now warn, and a job's own warning comes with every `fetch`. The JSON has `directions_dropped` only if it is true: a first version always had it, and broke a test that compares the whole object, as a user's script might.

## The lines that the release added and the union lacks

All 113 were read. They are imports, signatures that became generic, `Budget` under its new name, and the uses of `apart`. None was a lost check.

Five releases and this build optimised 341 small files. On all 7,217 results of those releases, `verify` gave the exit code and the JSON of 0.3.0. All 3,099 of this build were valid.

## What was run

`python3 -m checks quick` held, and so did the nine ported scenarios, `three-dead`, `client-cut-off`, `kept-for-a-time`, `pieces-ended`, `catalogue-lost` and `wardens-lost`. The rest of `full` was not run under the stricter judge of exit codes.

The new tests passed 20 times each, but for the three of Slurm, which ran 3 times, and `no_angles_of_an_input_add_more_than_their_cap`. Of the mended faults, the release's expected failures show the lost include,
the unrelated angle and the silence of `verify`. The other new tests in Rust were not run without their fixes.

## Changelog

- The proof of a circuit that is cut, or has over 300,000 gates, is of version 6. Every other is still of version 5.
- `verify` refuses a result that has lost its include, or the definition of a standard gate. A rerun writes it anew.
- `verify` and `fetch` warn if they take a map to have no directions. `verify --json` then has `directions_dropped`.
- Long angles in an input add about a minute at most to the work that a proof may take.
- `status --wait` fails while control does not hear a node that the client reaches.
- The Slurm script needs only two thirds of its machines to start.

## Upgrade steps

- Upgrade `regraft` wherever results are verified. 0.3.0 cannot check a proof of version 6.

## Open

| Issue | Test |
|---|---|
| Three right results of `e74ece1` are refused or get no verdict. | The three `known_issue_a_released_...` in `tests/local/reading.rs` |
| A job of 0.2.0 with a swap on every pair can go against a one-way pair without `--inputs`. `fetch` warns. | `known_issue_a_job_of_0_2_0_with_a_swap_on_every_pair_needs_its_inputs` |
| The limit on work does not cover the steps of lemmas or the last sum of phases. `--from` decodes a proof's copy of the input without counting its angles. | None |
| Nothing tests that a placer pays for its largest rewrite's angles. | None |
