"""Earlier nights' gain survives the next one, without a cluster."""

import random
from pathlib import Path

import pytest
from command_line import (
    gain,
    promise,
    reported,
    run,
    toffolis,
    write,
    write_circuit,
    write_line_map,
)

pytestmark = pytest.mark.usefixtures("empty_folder")

STANDARD = ["OPENQASM 3.0;", 'include "stdgates.inc";']
FREE = "--coupling line.map --layout free"


@pytest.mark.parametrize(
    "options", ["--coupling all --max-whole 100", "--rules rz-sx-x-cz", "--coupling input"]
)
def test_gain_survives_a_night_with_other_options(options: str) -> None:
    write_circuit("in/a.qasm", 8, toffolis(8, 8, 1) * 3)
    night = "optimize in --threads 1"
    run(f"{night} --out monday --tries 100k --coupling all")
    run(f"{night} --out tuesday --tries 1 --from monday {options}")
    run(f"{night} --out wednesday --tries 1 --from tuesday --coupling all")
    earlier, carried = gain(reported("monday")[0]), reported("wednesday")[0]["carried"]
    assert earlier > 0
    promise(carried >= earlier, (carried, earlier))


def test_gain_survives_a_night_that_cannot_start_from_a_link_named_latest() -> None:
    write_circuit("in/a.qasm", 8, toffolis(8, 8, 1) * 3)
    run("optimize in --out monday --threads 1 --tries 30k")
    Path("latest").symlink_to("monday")
    assert run("optimize absent --out tuesday --tries 1 --from latest", check=False).returncode == 2
    run("optimize in --out wednesday --threads 1 --tries 1 --from tuesday")
    earlier, carried = gain(reported("monday")[0]), reported("wednesday")[0]["carried"]
    assert earlier > 0
    promise(carried >= earlier, (carried, earlier))


@pytest.mark.parametrize("turns", [4, 7])
def test_more_repeats_of_a_block_keep_the_carried_gain(turns: int) -> None:
    for seed in range(6):
        write_circuit(f"three/{seed}.qasm", 8, toffolis(8, 8, seed) * 3)
        write_circuit(f"more/{seed}.qasm", 8, toffolis(8, 8, seed) * turns)
    run("optimize three --out monday --threads 1 --coupling all --tries 300k")
    run("optimize more --out tuesday --threads 1 --coupling all --tries 1 --from monday")
    earlier = sum(map(gain, reported("monday")))
    carried = sum(it["carried"] for it in reported("tuesday"))
    assert earlier > 0
    promise(carried >= 0.9 * earlier, (carried, earlier))


def test_the_layout_of_a_file_with_a_large_block_is_carried() -> None:
    draw = random.Random(1)
    lines = [*STANDARD, "qubit[6] q;", "bit[1] c;"]
    for _ in range(8):
        a, b, c = (f"q[{it}]" for it in draw.sample(range(6), 3))
        lines += [f"ry({draw.random():.3f}) {a}; cx {a}, {b}; t {b}; cx {a}, {c}; cx {a}, {b};"]
    block = [f"cx q[0], q[1]; ry(0.{at}1) q[0]; rx(0.{at}3) q[1];" for at in range(40)]
    write("a.qasm", [*lines, "c[0] = measure q[5];", "if (c[0]) {", *block, "}"])
    write_line_map("line.map", 6)
    run(f"optimize a.qasm --out monday --threads 1 {FREE} --tries 200k")
    run(f"optimize a.qasm --out tuesday --threads 1 {FREE} --tries 1 --from monday")
    first, second = (reported(it)[0]["after"]["two_qubit"] for it in ("monday", "tuesday"))
    promise(second <= first, (first, second))


def test_a_free_layout_survives_a_night_without_one() -> None:
    write_circuit("a.qasm", 6, toffolis(6, 8, 1))
    write_line_map("line.map", 6)
    run(f"optimize a.qasm --out monday --threads 1 {FREE} --tries 200k")
    run("optimize a.qasm --out tuesday --threads 1 --tries 1 --from monday")
    run(f"optimize a.qasm --out wednesday --threads 1 {FREE} --tries 1 --from tuesday")
    first, last = (reported(it)[0]["after"]["two_qubit"] for it in ("monday", "wednesday"))
    assert last <= first


def test_only_a_circuit_that_had_gain_is_warned_of() -> None:
    ghz = ["h q[0];", "cx q[0],q[1];", "cx q[1],q[2];"]
    write_circuit("in/ghz.qasm", 3, ghz)
    write_circuit("in/edited.qasm", 3, ghz[::-1])
    write_circuit("in/gains.qasm", 8, toffolis(8, 8, 1) * 3)
    run("optimize in --out monday --threads 1 --tries 30k")
    write_circuit("in/edited.qasm", 3, [*ghz[::-1], "t q[2];"])
    assert "starts cold" not in run("optimize in --out tuesday --tries 1 --from monday").stderr
    assert not Path("tuesday/.regraft-uncarried").exists()
    said = run("optimize in --out other --tries 1 --from monday --rules rz-sx-x-cz").stderr
    assert said.count("starts cold") == said.count("gains.qasm starts cold") == 1
