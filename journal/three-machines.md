# A save needs three machines

## The problem

Promise 1 says three replicas on different machines. The code said a majority of the group, and placed nodes, not machines.
An outside test wiped two disks of a cluster of three and lost every diff. With ten nodes on five hosts, a quarter or more of saves
were on two machines.

## Options

| Option | Why not, or why |
|---|---|
| Spread placement, and leave the count alone | Groups that are stored already, the catalogue, and nodes that are readdressed later would still save on two machines |
| Count machines, and leave placement alone | Right, but five replicas on two of five hosts could never save |
| **Both** | Placement takes one node on each machine. The roster counts machines among the holders, from the cluster file at each start. |

Reads and catching up still use a majority. Any set that saves is a majority too, so their argument and the model check stand.

A cluster of three machines now stops saving when one is down, where it went on before. That is the promise's price: it went on by
calling two copies saved.

With three or four machines we considered filling the group up to five with second nodes. A second replica on a machine adds checking and no
copy, so the group stays at three or four. With fewer than three machines it is filled up, since then only a process can be
survived, and files from `cluster up` that name no machines keep their five replicas.

A machine is its host's name or address, without case or a final dot. We do not resolve names: every node and client must come to the
same answer, with DNS or without. `machine=` is for aliases, and is what lets each process of `cluster up` stand for a machine.
