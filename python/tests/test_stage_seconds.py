"""The report's seconds are processor time, however many threads share a core."""

import os
import random
import subprocess
from pathlib import Path

import pytest
from command_line import reported, run

from regraft._program import program


def test_the_seconds_of_stages_are_processor_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    run("generate --out in --circuits 8 --gates 40k")
    core = random.choice(sorted(os.sched_getaffinity(0)))
    line = f"{core} {program()} optimize in --out out --threads 8 --time 8s"
    subprocess.run(["taskset", "--cpu-list", *line.split()], check=True, capture_output=True)
    stages = sum(stage["seconds"] or 0 for it in reported("out") for stage in it["stages"].values())
    search = sum(it["search_seconds"] or 0 for it in reported("out"))
    assert 0.5 * search < stages < 1.05 * search
