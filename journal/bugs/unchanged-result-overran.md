# A large unchanged result overran `--time`

**How it showed.** A chain of 495,000 `cx` and 990,000 `u3` gains nothing, and comes back as `larger_or_deeper`. With `--time 20s` on four loaded cores it took 23.8, 24.7 and 27.2 s.

**Cause.** An input in its own gates is read twice more, written anew and read back. Two of those readings are on one core. [Time was kept back for that](placing-and-unchanged-results-overran.md)
only if the input has many gates such as `iswap`, since keeping it for all [cancels short searches](one-rzz-cancelled-a-short-search.md).

**Fix.** An input of over 50,000 lowered gates is written anew only if that time was kept back. Any other is copied, as a huge one always was, and its gates are not read again for the proof. The same runs took 11.1 and 12.7 s.

| Option | Against |
|---|---|
| Keep the time back for every input that may come back | Most files have `t`, `u3` or `ccx`, and most of those gain. They would all lose search. |
| Stage the input during the search, once half of that has gained nothing | It takes cores and memory from a large circuit whose first gain is merely late, and cannot help a short job. Not built. |
| Copy every input | A strict reader needs the definitions that a small file, or one in `iswap`, gets when it is written anew. |

**Cost.** A large copied file lacks any definition that its input lacks, such as that of `sx` under the first `qelib1.inc`.

**Left.** Its depth in its own gates still takes one reading on one core. That is within what is kept back for any result.

**Test.** `a_large_input_that_gains_nothing_is_copied`. It shows the copy, and no time.
