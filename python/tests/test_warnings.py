"""What the program warns of is not lost on its callers."""

import subprocess
from pathlib import Path

import pytest
from devices import device
from qiskit import QuantumCircuit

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
