"""A small disk that can be filled. Mounting it needs root."""

import os
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path


class Disk:
    def __init__(self, folder: Path, size_bytes: int, cleanup: ExitStack) -> None:
        self.folder, self._ballast = folder, folder / "ballast"
        folder.mkdir()
        options = ("-t", "tmpfs", "-o", f"size={size_bytes}")
        subprocess.run(["mount", *options, "none", folder], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", str(folder)])

    def fill(self, room_bytes: int = 0) -> None:
        with self._ballast.open("ab", buffering=0) as file, suppress(OSError):
            while True:
                file.write(bytes(1 << 20))
        os.truncate(self._ballast, self._ballast.stat().st_size - room_bytes)

    def free(self) -> None:
        self._ballast.unlink()
