"""Known issues of right inputs that are refused."""

import pytest
from checks.cluster import BOTH
from clusters import ask, running, submit
from command_line import known_issue, promise, reported, run, unsteady_issue, write
from qiskit.transpiler import PassManager
from test_qiskit_jumps import loop, stores_last

from regraft import RegraftError
from regraft.qiskit import RegraftPass

pytestmark = pytest.mark.usefixtures("empty_folder")


@known_issue
def test_known_issue_a_pass_manager_refuses_a_loop_with_a_loose_store() -> None:
    manager = PassManager([RegraftPass(tries=1000, threads=1)])
    try:
        result = manager.run(loop(stores_the_bit=False))
    except RegraftError as error:
        promise("call the pass directly" not in str(error), error)
        raise
    assert stores_last(result)


@known_issue
def test_known_issue_a_free_layout_cannot_move_a_gate_with_two_controls() -> None:
    swap = ["cx $0,$1;", "cx $1,$0;", "cx $0,$1;"]
    kept = "ctrl(2) @ inv @ cz $3,$1,$2,$0;"
    write("a.qasm", ["OPENQASM 3.0;", "h $0;", *swap, kept, "cx $2,$0;"])
    done = run("optimize a.qasm --out out --tries 1000 --layout free --coupling all", check=False)
    promise("has not followed its qubits" not in done.stderr, done.stderr)


@unsteady_issue
def test_known_issue_a_job_of_0_4_0_fails_on_a_subroutine_of_a_verbatim_box() -> None:
    """A job of 0.4.0 has its input read behind that mark."""
    twice = "def twice(qubit a, qubit b) { cnot a,b; cnot a,b; h a; }"
    box = ["#pragma braket verbatim", "box { twice(q[0], q[1]); }"]
    write("a.qasm", ["/* regraft_as_of_0_4_0 */OPENQASM 3.0;", "qubit[2] q;", twice, *box])
    with running([BOTH] * 3) as cluster:
        job = submit(cluster, "a.qasm --time 5s")
        ask(cluster, f"wait {job}")
        fetched = ask(cluster, f"fetch {job} --out out")
    promise(reported("out") and not reported("out")[0]["fault"], fetched.stderr)
