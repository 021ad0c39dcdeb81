"""What the program warns of is not lost on its callers."""

import subprocess
from pathlib import Path

import pytest
from devices import device
from qiskit import QuantumCircuit
from test_api import CHAIN

import regraft
from regraft._program import program
from regraft.qiskit import RegraftPass


def test_circuits_that_had_no_time_are_warned_of(tmp_path: Path) -> None:
    batch = tmp_path / "batch"
    words = ["generate", "--circuits=300", "--gates=300k", f"--out={batch}"]
    subprocess.run([program(), *words], check=True)
    with pytest.warns(RuntimeWarning, match="of 300 circuits had no search"):
        report = regraft.optimize(batch, tmp_path / "out", time=5, threads=1)
    assert any(circuit.had_no_time for circuit in report.circuits)


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_a_pass_warns_just_if_its_result_may_go_against_the_map() -> None:
    (circuit := QuantumCircuit(2)).cx(1, 0)
    with pytest.warns(RuntimeWarning, match="taken to have no directions"):
        RegraftPass(coupling=[(0, 1)], tries=300)(circuit)
    for turning in (
        RegraftPass(coupling=[(0, 1)], layout="free", tries=300),
        RegraftPass(device(2, cx=[(0, 1)]), tries=300),
    ):
        result = turning(circuit)
        assert [it.qubits for it in result.get_instructions("cx")] == [(*result.qubits,)]


def test_the_programs_other_warnings_arrive_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("REGRAFT_LOG", "error")
    (inputs := tmp_path / "in").mkdir()
    (inputs / "a.qasm").write_text(CHAIN)
    (done,) = regraft.optimize(inputs, out := tmp_path / "out", tries=300).circuits
    done.output.write_text(done.output.read_text() + "h q[0];\n")
    with pytest.warns(RuntimeWarning, match="it is kept as") as heard:
        regraft.optimize(inputs, out, tries=300)
    assert [it.filename for it in heard] == [__file__]
    (out / "stray.proof").touch()
    with pytest.warns(RuntimeWarning, match=r"stray\.proof is not checked"):
        regraft.verify_batch(inputs, out)


def test_messages_are_known_by_their_level_whatever_they_say(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (mock := tmp_path / "regraft").write_text(
        """#!/bin/sh
cat >&2 <<END
job j1
2027-01-10T12:00:00.000000Z  WARN regraft_client::huge: a.qasm: one
10 s: 5 gates
warning: two
  and more
b.qasm: warning: three
error: four
END
echo '{"circuits": [], "failures": [], "job": "j1"}'
exit 1
"""
    )
    mock.chmod(0o755)
    monkeypatch.setenv("REGRAFT_PROGRAM", str(mock))
    with (
        pytest.warns(RuntimeWarning) as heard,
        pytest.raises(regraft.RegraftError, match=r"^four$") as caught,
    ):
        regraft.optimize("a.qasm", tmp_path)
    assert [str(it.message) for it in heard] == ["a.qasm: one", "two\n  and more", "b.qasm: three"]
    assert caught.value.job == "j1"
