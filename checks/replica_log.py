"""Reads a replica's log, in the format that docs/formats.md gives."""

FRAME_HEAD_BYTES = 8


def frames_of(log: bytes | bytearray) -> list[range]:
    frames, offset = [], 0
    while length := int.from_bytes(log[offset : offset + 4], "little"):
        frames.append(range(offset, offset + FRAME_HEAD_BYTES + length))
        offset = frames[-1].stop
    return frames
