# A stored job was read again with bodies

**Seen.** A tester upgraded a cluster that had jobs of files with loops. A final result could not be fetched, as "of another input", and a running job lost its diffs. An imported job whose result was its input "would not run on its device". No release had it.

**Cause.** A job stores its input's text, and lowers it whenever it is needed. Once blocks were bodies, that gave other gates than those which its diffs and its proof start from. Proofs in folders had been tested for this, and stored jobs had not.

**Fix.** The first byte of a job's stored options now tells the two readings apart. The text of an earlier job, and each text of an imported one, gets `// regraft_keep_blocks` if it would have bodies.
Any later change to lowering needs a new first byte too.
