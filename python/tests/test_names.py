"""Whatever a file calls its things, its result does what it does in Braket's simulator."""

import contextlib
import random
import re
from pathlib import Path

import numpy as np
import pytest
from braket.devices import LocalSimulator
from braket.ir.openqasm import Program

import regraft

BUILT_IN = (
    "pi tau euler π τ sin exp sqrt log ln abs asin mod real "
    "h x s t rz rx cx p u r sx rzz ecr swap ccx cnot v i ms xy zz phaseshift U"
)
# What a result calls the parameters and qubits of its definitions.
INVENTED = "qubit_0 qubit_1 angle_0 angle_1 qubit__0 qubit__1 angle__0"
# Each has a name to fill in. Gates that cancel stand around each use, in case that is misread.
SNIPPETS = [
    "def #(float w) { ry(w) $0; }\nh $0; #(turn); h $0;",
    "def #(float w) { ry(w) $1; }\nh $1; #(0.4); h $1;",
    "def #(float w) -> float { return w + 0.3; }\nry(#(0.5)) $0;",
    "def local%(float #) { ry(#) $1; }\nh $1; local%(0.9); h $1;",
    "float # = 0.5;\nry(#) $0;",
    "const float # = 0.6;\nry(#) $1;",
    "const float[32] # = 0.25;\nry(2*#) $0;",
    "input float #;\nry(#) $1;",
    "for float # in {0.2, 0.3} { ry(#) $0; }\nry(pi/3) $0;",
    "for int # in [1:2] { ry(0.1*#) $1; }",
    "const float # = 0.2;\nif (turn > 0) { ry(#) $0; }",
    "gate # w { ry(0.8) w; }\nh $0; # $0; h $0;",
    "gate # w { ry(0.8) w; }\nfor int n% in [0:1] { # $1; }",
    "gate own%(#) w { ry(#) w; }\nown%(0.7) $0;",
    "gate own% # { ry(0.6) #; }\nown% $1;",
    "bit[2] #;\ny $0; s $1;",
]


def program(rng: random.Random) -> str:
    lines = ["OPENQASM 3.0;", "float turn = 1.0;", "h $0; cnot $0,$1; t $1;"]
    for number, snippet in enumerate(rng.sample(SNIPPETS, 2)):
        name = rng.choice(BUILT_IN.split()) if rng.random() < 0.8 else f"plain{number}"
        lines += [snippet.replace("#", name).replace("%", str(number)), "cnot $1,$0; v $0;"]
    return "\n".join([*lines, "#pragma braket result state_vector\n"])


def state(source: str) -> np.ndarray:
    inputs = dict.fromkeys(re.findall(r"input float (\w+);", source), 0.45)
    return np.array(LocalSimulator().run(Program(source=source), inputs=inputs).result().values[0])


@pytest.mark.parametrize(("seed", "rules"), [(1, None), (2, "rz-sx-x-cz")])
def test_a_file_with_built_in_names_is_refused_or_keeps_its_meaning(
    tmp_path: Path, seed: int, rules: str | None
) -> None:
    rng, folder = random.Random(seed), tmp_path / "in"
    folder.mkdir()
    for number in range(200):
        (folder / f"{number}.qasm").write_text(program(rng), encoding="utf-8")
    with pytest.raises(regraft.CircuitsFailedError) as failure:
        regraft.optimize(folder, tmp_path / "out", tries=1_000, rules=rules)
    report = failure.value.report
    assert all(re.search(r"line \d+: .*`", each.error) for each in report.failures)

    compared = 0
    for result in report.circuits:
        source = (folder / result.output.name).read_text(encoding="utf-8")
        try:
            before = state(source)
        except Exception:  # Braket has its own ideas of which names are free.
            continue
        after = state(result.output.read_text(encoding="utf-8"))
        assert np.isclose(abs(np.vdot(before, after)), 1, rtol=0, atol=1e-9), source
        compared += 1
    assert compared > 100


def program_with_integers(rng: random.Random) -> str:
    def number() -> str:
        return rng.choice(["3", "3.0", "4", "5", "N", "0.5"])

    def argument(name: str) -> str:
        return (
            rng.choice(["#", "#/@", "@*#", "#+@", "#**2", "#%2"])
            .replace("#", name)
            .replace("@", number())
        )

    call = rng.choice(["#", "if (N > 0) #", "for int i in [1:3] { # }"])
    head = f"{rng.choice(['inner', 'outer'])}({argument('i') if 'for' in call else number()})"
    return f"""OPENQASM 3.0;
const int N = 3;
gate inner(t) a {{ rx({argument("t")}) a; ry({argument("t")}) a; }}
gate outer(t) a {{ inner({argument("t")}) a; rz({argument("t")}) a; }}
qubit q;
h q; t q;
{call.replace("#", f"{head} q;")}
#pragma braket result state_vector
"""


def test_an_argument_stays_an_integer_or_a_float(tmp_path: Path) -> None:
    rng, folder, before = random.Random(1), tmp_path / "in", {}
    folder.mkdir()
    for number in range(150):
        source = program_with_integers(rng)
        with contextlib.suppress(TypeError):  # Braket takes no remainder of a float.
            before[f"{number}.qasm"] = state(source)
            (folder / f"{number}.qasm").write_text(source, encoding="utf-8")
    assert len(before) > 100
    for result in regraft.optimize(folder, tmp_path / "out", tries=10).circuits:
        text = result.output.read_text(encoding="utf-8")
        overlap = np.vdot(before[result.output.name], state(text))
        assert np.isclose(abs(overlap), 1, rtol=0, atol=1e-9), text


def program_with_kept_gates(rng: random.Random) -> str:
    first, second, count, *own = rng.sample([*INVENTED.split(), *"abcdefg"], 7)
    angle = rng.choice(["0.5*S", "0.75*S+T", "1.0*S/T", "S*T", "0.1*S+0.25*T", "(1.0*T)**(-S)"])
    inner = "gate inner(S,T) A,B { ry(#) A; cnot A,B; rx(0.25*T) B; }".replace("#", angle)
    names = dict(zip("STAB", own, strict=True))
    called = rng.choice(["inner", "outer"])
    return f"""OPENQASM 3.0;
{re.sub("[STAB]", lambda letter: names[letter[0]], inner)}
gate outer(m,n) k,l {{ inner(n,m) l,k; inner(m,1.5*n) k,l; }}
qubit {first};
qubit {second};
h {first}; t {second};
for int {count} in [1:2] {{ {called}({count},3) {second},{first}; }}
#pragma braket result state_vector
"""


def test_a_kept_gate_keeps_its_meaning_whatever_it_is_passed(tmp_path: Path) -> None:
    rng, folder = random.Random(1), tmp_path / "in"
    folder.mkdir()
    for number in range(100):
        (folder / f"{number}.qasm").write_text(program_with_kept_gates(rng), encoding="utf-8")
    for result in regraft.optimize(folder, tmp_path / "out", tries=10).circuits:
        source = (folder / result.output.name).read_text(encoding="utf-8")
        after = state(result.output.read_text(encoding="utf-8"))
        assert np.isclose(abs(np.vdot(state(source), after)), 1, rtol=0, atol=1e-9), source
