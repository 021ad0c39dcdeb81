"""Cuts the two-qubit gates of quantum circuits, with a checkable proof for every result.

`optimize` and `verify` work on OpenQASM files, and `submit` hands them to a cluster.
`regraft.qiskit` and `regraft.pytket` hold passes for those compilers.
"""

from regraft._api import (
    CircuitsFailedError,
    InvalidProofError,
    JobOptions,
    Options,
    optimize,
    verify,
    verify_batch,
)
from regraft._jobs import Job, jobs, submit
from regraft._program import RegraftError
from regraft._results import (
    CircuitReport,
    CircuitStatus,
    Counts,
    Failure,
    JobStatus,
    Layout,
    Report,
    Verification,
)

__all__ = [
    "CircuitReport",
    "CircuitStatus",
    "CircuitsFailedError",
    "Counts",
    "Failure",
    "InvalidProofError",
    "Job",
    "JobOptions",
    "JobStatus",
    "Layout",
    "Options",
    "RegraftError",
    "Report",
    "Verification",
    "jobs",
    "optimize",
    "submit",
    "verify",
    "verify_batch",
]
