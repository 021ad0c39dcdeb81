"""The API on files."""

import pickle
import signal
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from pytket.circuit import Circuit
from qiskit import QuantumCircuit
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Operator

import regraft
from regraft import pytket, qiskit
from regraft._program import program

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[3];\n'
# Three cx that are two, if the second may join q[0] and q[2].
CHAIN = HEADER + "cx q[0],q[1]; cx q[1],q[2]; cx q[0],q[1];\n"


@pytest.fixture
def chain(tmp_path: Path) -> Path:
    path = tmp_path / "-a chain.v1.qasm"
    path.write_text(CHAIN)
    return path


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Path]:
    folder = tmp_path / "cluster"
    up = ["cluster", "up", "--nodes=3", "--threads=1"]
    subprocess.run([program(), *up, "--dir", folder], check=True)
    yield folder / "cluster.toml"
    subprocess.run([program(), "cluster", "down", "--dir", folder], check=True)


def test_a_result_is_cheaper_and_verifies(chain: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(chain.parent)
    (result,) = regraft.optimize(chain.name, "out", tries=50_000, coupling="all").circuits
    assert (result.before.two_qubit, result.after.two_qubit, result.new_qubit_pairs) == (3, 2, 1)
    assert regraft.verify(chain.name, result.output, result.proof).after == result.after


def test_a_cluster_does_the_same(chain: Path, cluster: Path) -> None:
    report = regraft.optimize(
        [chain], chain.parent / "out", time=5, cluster=cluster, coupling="all"
    )
    (result,) = report.circuits
    assert report.job is not None
    assert regraft.verify(chain, result.output, result.proof).after.two_qubit == 2


def test_a_submitted_job_is_awaited_fetched_and_carried(chain: Path, cluster: Path) -> None:
    bad = chain.with_name("bad.qasm")
    bad.write_text(HEADER + "mystery q[0];\n")
    job = regraft.submit([chain, bad], cluster, time=5, coupling="all", name="-n", priority=-1)
    job = pickle.loads(pickle.dumps(job))
    with pytest.warns(RuntimeWarning, match=f"job {job.id}: .*mystery"):
        status = job.wait()
    assert (status.state, status.name, status.priority) == ("finished", "-n", -1)
    assert {each.name: each.state for each in status.circuits} == {
        chain.name: "final",
        bad.name: "failed",
    }
    with pytest.raises(regraft.CircuitsFailedError, match=r"bad\.qasm.*4.*mystery") as caught:
        job.fetch(chain.parent / "out", force=True)
    assert caught.value.job == job.id
    (result,) = caught.value.report.circuits
    assert regraft.verify(chain, result.output, result.proof).after.two_qubit == 2

    later = regraft.submit(chain, cluster, time=5, coupling="all", name="-n", from_="latest")
    later.wait()
    assert later.fetch(chain.parent / "later").circuits[0].carried == 1
    job.delete()
    assert [each.id for each in regraft.jobs(cluster)] == [later.id]
    with pytest.raises(regraft.RegraftError, match="deleted"):
        job.status()


def test_a_submission_that_loses_an_input_raises_with_its_job(chain: Path, cluster: Path) -> None:
    regraft.submit(chain, cluster, id="night", time=2).wait()
    chain.write_text(CHAIN.replace("cx", "cz"))
    with pytest.raises(regraft.RegraftError, match=r"(?s)night.*another input") as caught:
        regraft.submit(chain, cluster, id="night", time=2)
    assert pickle.loads(pickle.dumps(caught.value)).job == "night"
    with pytest.raises(regraft.RegraftError, match=r"absent\.qasm") as caught:
        regraft.submit([chain, chain.with_name("absent.qasm")], cluster, time=2)
    assert (caught.value.job, len(regraft.jobs(cluster))) == (None, 1)


def test_a_wait_that_times_out_leaves_the_job_to_be_stopped(cluster: Path) -> None:
    source = cluster.parent.parent / "a.qasm"
    subprocess.run([program(), "generate", "--gates=20k", "--out", source], check=True)
    job = regraft.submit(source, cluster, time=600, keep=3600)
    with pytest.raises(TimeoutError):
        job.wait(timeout=1)
    assert job.status().state == "running"
    assert [each.state for each in job.stop().circuits] == ["final"]
    with pytest.raises(TypeError, match="tries"):
        regraft.submit(source, cluster, tries=1)  # type: ignore[call-arg]


def test_coupling_is_kept_and_checked(chain: Path) -> None:
    line = [(0, 1), (1, 2)]
    (routed,) = regraft.optimize(chain, chain.parent / "a", tries=50_000, coupling=line).circuits
    assert regraft.verify(chain, routed.output, routed.proof, coupling="input").new_qubit_pairs == 0
    (free,) = regraft.optimize(chain, chain.parent / "b", tries=50_000, coupling="all").circuits
    with pytest.raises(regraft.InvalidProofError):
        regraft.verify(chain, free.output, free.proof, coupling=line)


def test_a_circuit_that_may_be_routed_stays_on_its_pairs(chain: Path, cluster: Path) -> None:
    report = regraft.optimize(chain, chain.parent / "out", time=5, cluster=cluster)
    assert [(each.coupling, each.new_qubit_pairs) for each in report.circuits] == [("input", 0)]
    fetch = ["fetch", str(report.job), f"--cluster={cluster}", f"--out={chain.parent}/fetched"]
    said = subprocess.run([program(), *fetch], check=True, capture_output=True, text=True).stdout
    assert f"kept on their own qubit pairs: {chain.name}" in said


def test_a_changed_output_is_refused(chain: Path) -> None:
    (result,) = regraft.optimize(chain, chain.parent / "out", tries=1000).circuits
    result.output.write_text(result.output.read_text() + "x q[0];\n")
    with pytest.raises(regraft.InvalidProofError):
        regraft.verify(chain, result.output, result.proof)


def test_a_bad_input_does_not_stop_the_others(chain: Path) -> None:
    (chain.parent / "bad.qasm").write_text(HEADER + "mystery q[0];\n")
    with pytest.raises(regraft.CircuitsFailedError, match=r"bad\.qasm.*4.*mystery") as caught:
        regraft.optimize(chain.parent, chain.parent / "out", tries=1000)
    # Qiskit runs passes in other processes, and errors come back pickled.
    report = pickle.loads(pickle.dumps(caught.value)).report
    assert [circuit.output.exists() for circuit in report.circuits] == [True]


def test_bad_usage_is_explained(chain: Path) -> None:
    with pytest.raises(regraft.RegraftError, match=r"missing\.rules"):
        regraft.optimize(chain, chain.parent / "out", rules="missing.rules")
    with pytest.raises(TypeError, match="seconds"):
        regraft.optimize(chain, chain.parent / "out", seconds=1)  # type: ignore[call-arg]


def test_a_missing_program_is_a_regraft_error(chain: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("REGRAFT_PROGRAM", str(chain.parent / "absent"))
    with pytest.raises(regraft.RegraftError, match="absent"):
        regraft.optimize(chain, chain.parent / "out")


def test_both_passes_run_on_a_cluster_and_leave_no_job(cluster: Path) -> None:
    circuit = QuantumCircuit(2)
    circuit.rzz(0.25, 0, 1)
    circuit.rzz(0.5, 0, 1)
    circuit.rzz(0.125, 0, 1)
    result = qiskit.RegraftPass(time=5, cluster=cluster)(circuit)
    assert result.count_ops() == {"rzz": 1}
    assert Operator(result) == Operator(circuit)
    other = Circuit(2).ZZPhase(0.25, 0, 1).ZZPhase(0.5, 0, 1).ZZPhase(0.125, 0, 1)
    unitary = other.get_unitary()
    pytket.RegraftPass(time=5, cluster=cluster).apply(other)
    assert other.n_2qb_gates() == 1
    np.testing.assert_allclose(other.get_unitary(), unitary, atol=1e-10)
    assert not regraft.jobs(cluster)


def test_an_interrupted_pass_leaves_no_job(cluster: Path) -> None:
    caller, ended = threading.get_ident(), threading.Event()

    def has_a_job() -> bool:
        return bool(regraft.jobs(cluster))

    def interrupt() -> None:
        while not ended.wait(0.1):
            if has_a_job():
                signal.pthread_kill(caller, signal.SIGINT)
                return

    handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt).start()
    try:
        with pytest.raises(KeyboardInterrupt):
            qiskit.RegraftPass(time=60, cluster=cluster)(random_circuit(10, 100, seed=1))
    finally:
        ended.set()
        signal.signal(signal.SIGINT, handler)
    assert not has_a_job()
