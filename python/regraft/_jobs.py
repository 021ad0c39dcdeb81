"""Jobs that a cluster owns and finishes, whether or not this process stays."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Unpack

from regraft._api import JobOptions, as_flags, as_paths, check_names, judged
from regraft._program import RegraftError, StrPath, delete_job, run, submit_job, warn
from regraft._results import JobStatus, Report


@dataclass(frozen=True)
class Job:
    """A handle for a job. It holds no connection, so it may be pickled, or made from an ID."""

    id: str
    cluster: StrPath
    """The `cluster.toml` of its cluster."""

    def status(self) -> JobStatus:
        """How it stands, with each of its circuits."""
        return self._status_after("jobs")

    def wait(self, timeout: float | None = None) -> JobStatus:
        """Waits until it has finished. The status names the inputs that are failed or postponed,
        and each gives a warning.

        Raises:
            TimeoutError: it has not finished in `timeout` seconds. It goes on.
        """
        return self._status_after("wait", timeout)

    def stop(self) -> JobStatus:
        """Has it finish now with what it has found, and waits for that."""
        return self._status_after("stop")

    def fetch(self, out: StrPath, *, force: bool = False) -> Report:
        """Checks its results, or its best so far, and writes them into `out`. With `force` they
        replace whatever is there. It raises and warns as `optimize` does."""
        flags = {"cluster": self.cluster, "out": out, "force": force}
        with self._named_in_errors():
            return judged(run("fetch", [self.id], flags), Path(out))

    def delete(self) -> None:
        """Deletes it and its results from the cluster. For seven days,
        `regraft cluster undelete` brings it back."""
        with self._named_in_errors():
            delete_job(self.id, self.cluster)

    def _status_after(self, command: str, timeout: float | None = None) -> JobStatus:
        with self._named_in_errors():
            answer = run(command, [self.id], {"cluster": self.cluster}, timeout)
        for error in answer.errors:
            warn(f"job {self.id}: {error}")
        return JobStatus.from_json(answer.json)

    @contextmanager
    def _named_in_errors(self) -> Iterator[None]:
        try:
            yield
        except RegraftError as error:
            error.job = error.job or self.id
            raise


def submit(
    inputs: StrPath | Iterable[StrPath],
    cluster: StrPath,
    *,
    id: str | None = None,
    **options: Unpack[JobOptions],
) -> Job:
    """Hands files, or folders of them, to a cluster. An input that is bad fails alone, and
    `Job.wait` and `Job.fetch` name it. With an `id`, the same call again makes no second job.

    Raises:
        RegraftError: the job was refused, or some input could not be sent, or is not the one that
            the job of that `id` has. If a job goes on with the other inputs, `job` is its ID.
    """
    check_names(options, JobOptions.__optional_keys__)
    with as_flags(options) as flags:
        job = submit_job(as_paths(inputs), {**flags, "cluster": cluster, "id": id})
    return Job(job, Path(cluster).absolute())


def jobs(cluster: StrPath) -> tuple[JobStatus, ...]:
    """How all jobs of a cluster stand, the oldest first."""
    listed = run("jobs", [], {"cluster": cluster}).json["jobs"]
    return tuple(JobStatus.from_json(each) for each in listed)
