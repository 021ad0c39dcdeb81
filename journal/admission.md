# A circuit gets an owner only if all of it fits

**Problem.** Control gave a circuit an owner as soon as one node had room for that. The owner then waited for room for its replicas, and kept its own meanwhile. A tester, a model, showed three failures
on nodes of 1 GiB. Three circuits that each fit kept each other from all search. A job of low priority left an urgent one no owner. And nobody counted rule libraries, so about 80 jobs with their own aborted every node.

## Who finds out what a circuit needs

| Option | Outcome |
|---|---|
| Only the owner: it gives the circuit back if its replicas find no room | Exact, but every waiting circuit is read once for nothing. An owner that has carried gain from `--from` can give that with no replica, so it should not leave, and most nights have `--from`. |
| Only control: it guesses the replicas' size from the owner's | Needs no reading. But a circuit whose guess is too low holds its owner for ever, and one whose guess is too high may never start. |
| **Both** | Control guesses, a little low, and counts what owners have yet to place. A guess holds nothing up on an idle cluster. An owner that still finds no room in 2 s reports the true size and leaves. |

The true size binds even after the deadline. So a circuit whose replicas never fit is postponed with that cause, and ends once there is room.

## Room for an urgent job

| Option | Outcome |
|---|---|
| Keep a share of the memory free | It is idle on most nights, and too small for a large urgent job. |
| End some circuits early | They lose the rest of their time for good. |
| **Suspend some** | They lose their owner, and their regions are retired, so their replicas can sleep. Their next owner is an ordinary successor, and the regions are searched again. |

Only circuits of a lower priority are suspended, and only if that makes the urgent one fit. Those without a round go first, and then the largest. One that is about to end is left to do so.
Until the urgent circuits have their owners, no lower priority gets any. It costs a suspended circuit its unconfirmed harvests, and one more check of its gain.

My first version kept only a sum for the replicas that owners had yet to place. On five real nodes an urgent circuit of 500,000 gates was then admitted seven times and never searched. Each time a suspended
circuit fitted the sum, resumed, and took the room on one node. A measured size is now kept on each node, and no lower priority begins until those replicas are placed.

## Libraries

Any worker may load the library of any circuit that is searched, so a library is counted once, against every node. The client tells control its ID and size: 2 MiB, and 16 times its text.
The libraries in use may take a quarter of what a usual storing node has for circuits, or one alone all of that. Counting one with each group would have charged a night of 300 circuits 300 times.
A node also measures before it loads a library, since groups from `store create` have no owner, and nodes differ.

## Routes

Control cannot foresee the size of a route. An [earlier attempt](bugs/overgrown-route-was-tried-for-ever.md) had the node route again and again. Its replacement failed the circuit unless the node looked crowded, which
failed routes that fit any idle node. I first planned to tell control that only a larger node will do, but that needs the same guess of whether a node is idle, and a wrong guess would hold the circuit up for good.
Now the owner always gives the circuit back, and its node remembers how much was too little. It routes again only once it has more to spare.

## Left

- A later round that finds no room does not have others suspended. Its circuit goes on in the regions that it has.
- An owner with carried gain keeps its memory while it waits, if control's guess was too low.
- Circuits of one priority do not take turns. One that waits until its deadline ends with no search.
