# Pauli networks on the device

## The problem

Under a coupling the [network stage](pauli-networks.md) was off. The router plans a free network and then routes it, so the planner
picks its entanglers without knowing what they will cost.
