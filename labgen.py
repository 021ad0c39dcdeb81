import sys, labprograms as P
d = sys.argv[1]
for name, kinds, gates, width, seed in [("qaoa40", [P.qaoa], 24000, 40, 1), ("mix42", [P.qaoa, P.fourier, P.spins, P.adder], 24000, 42, 2), ("mix120", [P.qaoa, P.fourier, P.spins, P.adder], 24000, 120, 3), ("four64", [P.fourier, P.spins], 24000, 64, 4), ("all80", P.KINDS["mixed"], 24000, 80, 5), ("mix390", [P.qaoa, P.fourier, P.spins, P.adder], 120000, 390, 6), ("mix800", [P.qaoa, P.fourier, P.spins, P.adder], 320000, 800, 7)]:
    P.KINDS["routed"] = kinds
    open(f"{d}/{name}.qasm", "w").write(P.program("routed", gates, width, seed))
