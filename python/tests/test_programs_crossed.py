"""Seeded programs that have bodies, `--zero`, `--keep-gates` and compression all at once.

They cross those with maps, layouts, libraries, regions, pieces and `--from`. Another interpreter
runs each input and its result, and `verify` must refuse each result and proof once it is changed.
Set `REGRAFT_CROSSED_SEEDS` for more seeds than twelve.
"""

import gzip
import lzma
import os
import random
import re
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from command_line import reported, run, write
from test_bodies import HEAD, LIBRARIES, LINE, QUBITS, Author, judge

SEEDS = range(int(os.environ.get("REGRAFT_CROSSED_SEEDS", "12")))
WAYS = ["--tries 10k", "--tries 10k --max-whole 150", "--min-gain 100M --regions 2 --threads 2"]
ZEROS = {"0-1,resets": [0, 1], "0,3": [0, 3], "all": [*range(QUBITS)], "0,resets": [0]}
PROOF_HEADER_BYTES = 47
KEPT = ["ccx", "ccx,cswap", "cswap", ""]


def zstd(text: bytes) -> bytes:
    """A frame with a window of 128 KiB, and one raw block."""
    return b"\x28\xb5\x2f\xfd\x00\x38" + (len(text) << 3 | 1).to_bytes(3, "little") + text


PACKERS: dict[str, Callable[[bytes], bytes]] = {
    ".gz": gzip.compress,
    ".xz": lzma.compress,
    ".zst": zstd,
    "": bytes,
}


def program(dice: random.Random, *, is_routed: bool, is_movable: bool) -> Iterator[str]:
    """It begins with a gate that a 0 on the first qubit makes idle."""
    lines = [*Author(dice, is_routed=is_routed, is_movable=is_movable).program()]
    yield from [*HEAD, "cx q[0],q[1]; h q[1];"]
    depth = 0
    for line in lines[len(HEAD) :]:
        is_free_to_choose = not is_routed and not (is_movable and depth)
        if is_free_to_choose and re.match(r"\w\S* q\[", line) and dice.random() < 0.4:
            on = ",".join(f"q[{at}]" for at in dice.sample(range(QUBITS), 3))
            yield f"{dice.choice(['ccx', 'cswap'])} {on};"
        depth += line.count("{") - line.count("}")
        yield line


def calls(text: str, gate: str) -> int:
    return len(re.findall(rf"(?<!gate )\b{gate} ", text))


def write_manifest(names: list[str], zeros: list[str], kept: list[str]) -> None:
    entry = '[[input]]\npath = "{}"\nzero = "{}"\nkeep_gates = "{}"'
    write("in/regraft.toml", [*map(entry.format, names, zeros, kept)])


def changed_results(result: str, dice: random.Random) -> Iterator[str]:
    """Each lacks one gate, or has one more."""
    lines = result.splitlines(keepends=True)
    is_gate = re.compile(r"\s*(cx|cz|ecr|ccx|cswap|h|sx) q\[\d\][^;]*;\n").fullmatch
    places = [at for at, line in enumerate(lines) if is_gate(line)]
    for at in dice.sample(places, min(2, len(places))):
        yield "".join(lines[:at] + lines[at + 1 :])
    yield f"{result}h q[0];\n"


def changed_proofs(proof: bytes, dice: random.Random) -> Iterator[bytes]:
    """One that is cut short, and one with another file's blocks. A flipped bit may leave a proof
    as valid as it was."""
    yield proof[: dice.randrange(len(proof))]
    proofs = (it.read_bytes() for it in sorted(Path("out").glob("*.proof")))
    blocks = (it[PROOF_HEADER_BYTES:] for it in proofs if it != proof)
    yield proof[:PROOF_HEADER_BYTES] + max(blocks, key=len)


@pytest.mark.parametrize("seed", SEEDS)
def test_results_run_as_their_inputs_do_and_no_changed_one_verifies(
    seed: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    dice, way = random.Random(seed), WAYS[seed % 3]
    has_map, is_free = seed // 3 % 2 == 1, seed // 6 % 2 == 1
    pairs = (LINE + [(b, a) for a, b in LINE]) * has_map
    write("map", [f"{a} {b}" for a, b in pairs])
    Path("in").mkdir()
    names, sources = [f"{n}.qasm{it}" for n, it in enumerate(PACKERS)], list[str]()
    zeros, kept = dice.sample([*ZEROS], len(names)), dice.sample(KEPT, len(names))
    for name, pack, gates in zip(names, PACKERS.values(), kept, strict=True):
        # Only what is placed can have wide gates on a map, and those cannot be kept.
        is_movable = is_free and not (has_map and (gates or "--max-whole" in way))
        lines = program(dice, is_routed=has_map and not is_movable, is_movable=is_movable)
        sources.append("\n".join(lines))
        Path("in", name).write_bytes(pack(sources[-1].encode()))
    terms = f"--coupling {'map' if has_map else 'auto'} --layout {'free' if is_free else 'keep'}"
    options = f"--syndromes free --rules {dice.choice(LIBRARIES)} {terms}"
    # An earlier run has assumed more, and some of its files have kept no gate.
    earlier = dice.choice(["out", "night"])
    write_manifest(names, ["all,resets", *zeros[1:]], [*kept[:-1], ""])
    run(f"optimize in --out {earlier} --tries 3k {options}")
    write_manifest(names, zeros, kept)
    run(f"optimize in --out out {way} {options} {'--from night' * (earlier == 'night')}")
    run(f"verify in out {terms}")

    for circuit, name, source, zero, gates in zip(
        reported("out"), names, sources, zeros, kept, strict=True
    ):
        output = Path("out", circuit["name"])
        result, proof = output.read_text(), output.with_suffix(".proof").read_bytes()
        print(zero, gates, source, result, sep="\n")
        judge(source, result, circuit["layout"], pairs, ZEROS[zero])
        assert all(calls(result, it) == calls(source, it) for it in gates.split(",") if it)
        verify = f"verify in/{name} a.qasm a.proof {terms} --zero"
        changes = [(it, proof, zero) for it in changed_results(result, dice)]
        changes += [(result, it, zero) for it in changed_proofs(proof, dice)]
        changes += [(result, proof, "resets")] * (circuit["zeros"] is not None)
        for change in [(result, proof, zero), *changes]:
            Path("a.qasm").write_text(change[0])
            Path("a.proof").write_bytes(change[1])
            code = run(f"{verify} {change[2]}", check=False).returncode
            assert code in ((1, 2) if change in changes else (0,)), change
    assert sum(it["zeros"] is not None for it in reported("out")) >= 2
