# Where the time goes

## The questions

One machine has 32 cores and one disk, and a night has 400 of each. So it leaves these open:

1. **Can nine storing machines carry a night for 391 that only search?** Owners now sit on storing nodes, beside all replicas and stewards. That load comes from the whole crowd, so only 400 machines show it.
   A calm job of two minutes asks it most sharply, since diffs come fastest at the start. Does that job leave no more than 6,628,089?
2. **Do 20 machines, storing ones included, leave no more than 6,628,089 in 20 minutes?** Twenty processes on the server share its memory and have no tunnels to pay for, so they would flatter the answer.
3. **Is every result of a night on 400 final, valid and on time, while workers come and go and storing nodes stall?** What is the count, the slowest 1% of saves, and the share of search that is lost?
4. For each of them: how far is the job from the hardware's limit, and what do the machines do meanwhile?
