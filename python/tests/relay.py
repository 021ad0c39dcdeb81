"""A slow link to a port of this machine: `relay.py HOST PORT TARGET SECONDS`.

`PORT` leads to the port `TARGET`, and all takes `SECONDS` longer each way. It prints a line once
it listens.
"""

import asyncio
import sys
from asyncio import StreamReader, StreamWriter
from contextlib import suppress


async def pass_on(reader: StreamReader, writer: StreamWriter, seconds: float) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            asyncio.get_running_loop().call_later(seconds, writer.write, data)
    await asyncio.sleep(seconds)
    writer.close()


async def serve(host: str, port: int, target: int, seconds: float) -> None:
    async def relay(reader: StreamReader, writer: StreamWriter) -> None:
        with suppress(OSError):
            answers, requests = await asyncio.open_connection(host, target)
            await asyncio.gather(
                pass_on(reader, requests, seconds), pass_on(answers, writer, seconds)
            )
        writer.close()

    server = await asyncio.start_server(relay, host, port)
    print(flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(serve(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])))
