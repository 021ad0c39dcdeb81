# One memory of rewrites for all threads

## The problem

The threads of a process share an index of known rewrites, so that a win found in one tile is placed in all.
On a quiet 32-core machine, the nine large circuits as one batch for 20 s ended at 446,000 to 491,000 cx: no better than
`baseline`, and far worse than one core for each circuit. The report's `search_seconds` showed that threads searched for
12% of their time. A stack dump had 22 of them waiting to read the index and 12 waiting to write.

We had missed it for an hour, because every run had shared its machine, and low use of the processor looked like
other people's load. A cluster hid it too, with four threads in a process.

## Options

| Option | Verdict |
|---|---|
| A memory for each thread | No lock, but 32 copies of up to 256 MiB, and wins reach other tiles only through the feed. Not built. |
| A lock-free trie | The best reads, and the most code. Not built. |
| **Writers do not wait: a new rewrite joins a short list, and every 48th files them all** | Ten lines. One thread behaves exactly as before, so runs on a budget of tries still repeat. |

With readers also holding the lock for 32 gates instead of 128, and no feed without a cluster (the process knows
those rewrites already), the same batch for 14 s went from 385,879 cx to 360,733, and from 18% to 75% of the time
spent searching. One run each; I did not separate the three changes.
