# The fixes on many machines

## The questions

Admission by a node's lag, takeovers only by a node that is better off, and finality that waits for every region have run only on one machine. It has 32 cores, one disk and no links, so it leaves these open:

1. **Do ten nights on 1,000 one-core machines end final, valid and on time, with a zone lost a minute before the deadline?** A third of all seats and owners then move while 3,000 circuits close. No smaller cluster puts that load on one leader. A job of five minutes answers it.
2. **Does a night on 400, with nine storing nodes of two cores, degrade instead of collapse?** The load on those nine comes from the whole crowd.
3. **Do ten nights at once, in 150 s on 400 one-core machines, search for 70% of the time, and does no circuit starve?**
4. **What does a night of 20 minutes on 400 leave after the changes to the search, and where does its time go?** Only there do hundreds of workers meet one large circuit.

Questions 2 to 4 share one cluster. The scripts are rehearsed on nine machines and a client first.
