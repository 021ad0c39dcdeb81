"""What `optimize` writes and says when it cannot search or read an input."""

import gzip
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from checks.cluster import STORES
from clusters import ask, running, within, write_pairs
from command_line import in_time, reported, run

pytestmark = pytest.mark.usefixtures("empty_folder")


def test_pieces_that_do_not_fit_are_a_fault() -> None:
    run("generate --out a.qasm --gates 1M")
    options = "--threads 1 --max-whole 900k --coupling all --time 4m"
    done = run(f"optimize a.qasm --out out {options}", mib=500, check=False)
    assert done.returncode == 1, done.stderr
    assert "would not fit in memory" in reported("out")[0]["fault"]


def test_a_half_rewritten_gzip_input_gets_a_result_without_control() -> None:
    """The plain input is rewritten too. Its result shows that the stored texts were in reach."""
    write_pairs()
    text = Path("a.qasm").read_bytes()
    inputs = {Path("a.qasm.gz"): gzip.compress(text), Path("b.qasm"): text}
    for path, content in inputs.items():
        path.write_bytes(content)
    with running([STORES] * 5) as cluster, ThreadPoolExecutor() as pool:
        client = pool.submit(ask, cluster, "optimize a.qasm.gz b.qasm --out out --time 20s")
        in_time(within(8, lambda: len(cluster.client.status()["circuits"]) == 2), "the start")
        in_time(ask(cluster, "status --wait 3s").code == 0, "all replicas")
        for path, content in inputs.items():
            path.write_bytes(content[: len(content) // 2])
        cluster.kill("n2", "n3", "n4")
        in_time(not client.done(), "the deaths")
    names = {it["name"] for it in reported("out")}
    in_time("b.qasm" in names, "the stored texts")
    said = client.result().stderr
    assert "cannot read a.qasm.gz" not in said
    in_time(len(names) == 2, said)
