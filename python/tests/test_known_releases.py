"""Right results that 0.4.0 wrote, and their known issues. Each folder in `released` has one."""

import shutil
from pathlib import Path

import pytest
from command_line import promise, run, unsteady_issue

pytestmark = pytest.mark.usefixtures("empty_folder")


def must_verify(case: str) -> None:
    shutil.copytree(Path(__file__).with_name("released") / case, "case")
    done = run("verify case/input.qasm case/output.qasm case/output.proof", check=False)
    assert done.returncode == 0 or "invalid" in done.stderr, done.stderr
    promise(done.returncode == 0, done.stderr)


@unsteady_issue
def test_known_issue_a_released_result_that_doubled_a_large_angle_is_refused() -> None:
    must_verify("doubled-angle")


def test_a_released_braket_result_with_a_kept_ccz_verifies() -> None:
    must_verify("kept-ccz")
