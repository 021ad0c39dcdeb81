"""Files that an earlier release wrote without a cluster must open in this one."""

from checks.client import Client
from checks.program import Program
from checks.trial import Trial

FAMILIES = ("arithmetic", "lookup", "pauli", "fourier", "routed")
LIBRARIES = ("h-x-rz-cx", "rz-sx-x-cz")
TRIES = "2M"


def old_files(trial: Trial, libraries: tuple[str, ...] = LIBRARIES) -> None:
    """For each built-in library: the old proofs, and those of a run from the old rewrites file."""
    assert trial.old_binary is not None
    old, new = (Program([binary], trial.folder) for binary in (trial.old_binary, trial.binary))
    client, inputs = Client(new, trial.record, trial.folder, trial.cleanup), trial.folder / "in"
    inputs.mkdir()
    for family in FAMILIES:
        options = ("--family", family, "--gates", 5_000, "--seed", trial.seed)
        old.must("generate", "--out", inputs / f"{family}.qasm", *options)
    for library in libraries:
        rules, rewrites = ("--rules", library), trial.folder / f"{library}.rewrites"
        for age, program in (("old", old), ("new", new)):
            out = trial.folder / f"{age}-{library}"
            words = ("optimize", inputs, "--out", out, "--rewrites", rewrites, "--tries", TRIES)
            for circuit in program.must(*words, *rules, "--threads", 2, "--json").json()[
                "circuits"
            ]:
                name = circuit["name"]
                graph = {
                    "circuit": f"{out.name}/{name}",
                    "cost": circuit["after"],
                    "verify": client.verify(inputs / name, out / name, *rules),
                }
                trial.record.add("graph", stale=circuit["stale"], text=None, **graph)
