"""Small disks that can be filled, stall, or lose power. Mounting them needs root."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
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


class Image:
    """An ext4 file system in a file. The file holds only what would outlast a power loss."""

    def __init__(self, folder: Path, size_bytes: int, cleanup: ExitStack) -> None:
        self.folder, self._file = folder, folder.with_suffix(".image")
        self._file.touch()
        os.truncate(self._file, size_bytes)
        subprocess.run(["mkfs.ext4", "-q", self._file], check=True)
        cleanup.enter_context(_mounted(self._file, folder))

    def sync(self) -> None:
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def sync_names(self) -> None:
        """Has the journal written, as another program may at any time. Files' data stay behind."""
        with (self.folder / "bystander").open("ab", buffering=0) as file:
            file.write(b".")
            os.fsync(file.fileno())

    @contextmanager
    def frozen(self) -> Iterator[None]:
        """Meanwhile no write or sync ends."""
        subprocess.run(["fsfreeze", "--freeze", self.folder], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.folder], check=True)

    @contextmanager
    def after_power_loss(self) -> Iterator[Path]:
        """Mounts a copy of what is on the disk now."""
        copy = self._file.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", self._file, copy], check=True)
        with _mounted(copy, self.folder.with_suffix(".after")) as folder:
            yield folder
        copy.unlink()


@contextmanager
def _mounted(file: Path, folder: Path) -> Iterator[Path]:
    """Without ext4's own flush at a rename, which other file systems lack."""
    folder.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop,noauto_da_alloc,commit=600", file, folder], check=True)
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)
