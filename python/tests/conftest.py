"""Gives each parallel worker its own share of the processor, as .config/own-share does."""

import os
from pathlib import Path

import pytest


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.fixture
def empty_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs the test in a folder of its own."""
    monkeypatch.chdir(tmp_path)
