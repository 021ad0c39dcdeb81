#!/usr/bin/env python3
"""Lists what either parent of the union has and the working tree lacks.

`tests` lists each test that neither exists nor has a row in tests-*.tsv, and each row whose
successor does not exist. `lines` lists the lines that the release added and that stand nowhere.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

FORK = "a729cc34"
PARENTS = {"release": "bfebd4b7", "fleet": "296f3b10"}
SOURCES = ["*.rs", "*.py", ":!journal"]
RUST_TEST = re.compile(r"#\[(?:tokio::)?test\b[^\n]*\n(?:\s*(?:#\[|//)[^\n]*\n)*[^\n]*?fn (\w+)")
PYTHON_TEST = re.compile(r"^\s*def (test_\w+)", re.MULTILINE)


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], check=True, capture_output=True).stdout.decode()


def sources_of(commit: str) -> Iterator[tuple[str, str]]:
    files: dict[str, list[str]] = {}
    for line in git("grep", "--null", "", commit, "--", *SOURCES).split("\n")[:-1]:
        name, text = line.split("\0", 1)
        files.setdefault(name.removeprefix(f"{commit}:"), []).append(text)
    return ((name, "\n".join(lines)) for name, lines in files.items())


def sources_here() -> Iterator[tuple[str, str]]:
    names = git("ls-files", "--cached", "--others", "--exclude-standard", "--", *SOURCES).split()
    return ((name, Path(name).read_text()) for name in names if Path(name).exists())


def tests_in(sources: Iterator[tuple[str, str]]) -> list[tuple[str, str]]:
    return [
        (path, name)
        for path, text in sources
        for name in (RUST_TEST if path.endswith(".rs") else PYTHON_TEST).findall(text)
    ]


def missing_tests() -> Iterator[str]:
    here = Counter(name for _, name in tests_in(sources_here()))
    explained = set()
    for table in sorted(Path("journal/union").glob("tests-*.tsv")):
        for row in table.read_text().splitlines():
            old, _, successors, *_ = [*row.split("\t"), "", ""]
            explained.add(old.rpartition("::")[2])
            for successor in successors.split(","):
                if successor != "-" and successor.strip().rpartition("::")[2] not in here:
                    yield f"{table}\t{old}\tno test is named {successor!r}"
    for parent, commit in PARENTS.items():
        tests = tests_in(sources_of(commit))
        counts = Counter(name for _, name in tests)
        for path, name in tests:
            if here[name] < counts[name] and name not in explained:
                yield f"{path}\t{name}\t{parent}"


def words(line: str) -> str:
    return "".join(line.split())


def missing_lines() -> Iterator[str]:
    # Without white space, so that a line that was only wrapped anew is found.
    here = words("".join(text for _, text in sources_here()))
    whole_lines = {words(line) for _, text in sources_here() for line in text.splitlines()}
    path = ""
    for line in git("diff", "--unified=0", FORK, PARENTS["release"], "--", *SOURCES).splitlines():
        if line.startswith("+++ "):
            path = line.removeprefix("+++ b/")
        elif line.startswith("+") and not re.match(r"\+\s*(pub )?(use|mod|import|from) ", line):
            added = words(line[1:])
            if added not in whole_lines and added.rstrip(",") not in here:
                yield f"{path}\t{line[1:]}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["tests", "lines"])
    found = list(missing_tests() if parser.parse_args().what == "tests" else missing_lines())
    sys.stdout.writelines(f"{line}\n" for line in found)
    return int(bool(found))


if __name__ == "__main__":
    sys.exit(main())
