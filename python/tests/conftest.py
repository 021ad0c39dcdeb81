"""Gives each parallel worker its own share of the processor, as .config/own-share does."""

import os

import pytest


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        os.setsid()
