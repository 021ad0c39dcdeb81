"""What `--out` already holds: cheaper results, results that do not fit, and the user's files."""

import itertools
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from checks.cluster import SEARCHES, STORES
from checks.instant_scenarios import LONG, SHORT
from checks.job import Job
from checks.judge_outings import GAINS, KEEPS, MAY_MOVE, NOT_BARE, REPLACES, ROUTED, SUCCEEDS
from checks.outing import HEAD, Outings, tiny_circuit
from checks.program import Reply, Word, run
from checks.trial import Trial

OURS = ("c.qasm", "c.proof", "report.json", "report.html")
LEADS_SECONDS = (-0.1, -0.03, 0, 0.01, 0.03, 0.1, 0.3, 1)
"""How long before `fetch` the job's deletion starts."""


def _shortcut() -> str:
    """Its first four gates are one on a new pair. The rest have too many pairs for a device."""
    pairs = [(0, 1), (1, 2)] * 2 + list(itertools.combinations(range(3, 23), 2))
    gates = (f"cx q[{a}],q[{b}];\n" + f"h q[{b}];\nt q[{b}];\n" * (a > 2) for a, b in pairs)
    return HEAD + "qreg q[23];\n" + "".join(gates)


def reruns(trial: Trial) -> None:
    """An earlier result stays if it is cheaper and fits, and only then. Modes stay too."""
    outings, out = Outings(trial.lone_client(), trial.folder / "in"), trial.folder / "out"
    outings.generate("c.qasm", "--gates", 3_000, "--qubits", 60, "--seed", trial.seed)

    def optimize(what: str, options: tuple[Word, ...], *demands: str) -> None:
        outings.run(what, out, partial(run, outings.optimize(out, *options)), demands)

    optimize("a first run", SHORT, SUCCEEDS)
    for file, mode in zip(OURS, (0o600, 0o640, 0o600, 0o664), strict=True):
        (out / file).chmod(mode)
    optimize("a longer run", LONG, SUCCEEDS, REPLACES)
    optimize("a shorter run", SHORT, SUCCEEDS, KEEPS)
    optimize("a run with no time", ("--time", "1ms"), KEEPS)
    optimize("a longer run again", LONG, SUCCEEDS, KEEPS)
    outings.write("c.qasm", _shortcut())
    optimize("a run that takes a shortcut", LONG, SUCCEEDS)
    if not outings.look(out)["results"]["c.qasm"]["new_pairs"]:
        trial.record.add("crash", what="the checker: the earlier result has no new pair")
    optimize("a shorter run with a coupling", (*SHORT, "--coupling", "input"), SUCCEEDS, ROUTED)
    optimize("a longer run without", LONG, SUCCEEDS, KEEPS)
    outings.generate("c.qasm", "--gates", 6_000, "--qubits", 60, "--seed", trial.seed + 1)
    optimize("a shorter run of a changed input", SHORT, SUCCEEDS)
    optimize("a longer run of it", LONG, SUCCEEDS, REPLACES)
    lines = (out / "c.qasm").read_text().splitlines(keepends=True)
    lines.remove(next(line for line in lines if line.startswith("cx")))
    (out / "c.qasm").write_text("".join(lines))
    optimize("a shorter run over a result that lost a gate", SHORT)


def foreign_files(trial: Trial) -> None:
    """The user has a file with the name of a result, from the start or from mid-run on."""
    outings = Outings(trial.lone_client(), trial.folder / "in")
    outings.write("c.qasm", tiny_circuit(0))
    texts = [(name, '{"my": "notes"}\n') for name in OURS] + [("c.qasm", tiny_circuit(1))]
    for number, (name, text) in enumerate(texts):
        out = trial.folder / f"out{number}"
        out.mkdir()
        (out / name).write_text(text)
        command = outings.optimize(out, *LONG)
        outings.run(f"a run over the user's {name}", out, partial(run, command), [], [name])
        outings.run(
            "the same by force", out, partial(run, [*command, "--force"]), [SUCCEEDS, GAINS]
        )

    out = trial.folder / "reused"
    command = outings.optimize(out, *LONG)
    outings.run("a first run", out, partial(run, command), [SUCCEEDS, GAINS])
    (out / "c.qasm").write_text(tiny_circuit(2))
    outings.run(
        "the user's circuit beside our proof", out, partial(run, command), [MAY_MOVE], ["c.qasm"]
    )

    if trial.full:
        outings.generate("c.qasm", "--gates", 50_000, "--seed", trial.seed)
        out = trial.folder / "late"
        out.mkdir()
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(run, outings.optimize(out, "--time", "6s", "--threads", 1))
            time.sleep(1)
            (out / "c.qasm").write_text(tiny_circuit(3))
            outings.run("a file that comes in mid-run", out, reply.result, [], ["c.qasm"])


def fetch_deleted(trial: Trial) -> None:
    """Jobs are deleted as they are fetched, over their results and into an empty folder."""
    cluster = trial.cluster([STORES] * 5 + [SEARCHES] * 2)
    client = cluster.client
    for number, lead in enumerate(LEADS_SECONDS):
        job = Job(client, f"job{number}", trial.seed + number, [1_000] * 8, 5, small=False)
        job.launch()
        job.finish()
        outings, empty = Outings(client, job.inputs), job.out.with_name("empty")
        shutil.copytree(job.out, good := job.out.with_name("good"))
        before = {out: outings.look(out) for out in (good, empty)}

        def fetch(out: Path, job: Job = job, lead: float = lead) -> Reply:
            time.sleep(max(0, lead))
            return client.program.ask("fetch", str(job.id()), "--out", out)

        with ThreadPoolExecutor() as pool:
            replies = {out: pool.submit(fetch, out) for out in before}
            time.sleep(max(0, -lead))
            job.delete()
        for out, reply in replies.items():
            what = f"fetch into the {out.name} folder, {lead} s after the deletion"
            outings.note(what, out, before[out], reply.result(), [KEEPS, NOT_BARE])
        codes = [reply.result().code for reply in replies.values()]
        trial.record.add("figure", what=f"{lead} s after the deletion, fetch exited with {codes}")
