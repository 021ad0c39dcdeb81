"""A cluster's certificates pass the checks that other TLS clients make."""

import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

from regraft._program import program


def test_both_keys_pass_strict_checking(tmp_path: Path) -> None:
    (tmp_path / "hosts").write_text("a.invalid\nb.invalid\nc.invalid\n")
    init = [str(program()), "cluster", "init", "--hosts", "hosts", "--dir", "."]
    subprocess.run(init, cwd=tmp_path, check=True, capture_output=True)
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()

    def context(protocol: int, key: str) -> ssl.SSLContext:
        made = ssl.SSLContext(protocol)
        made.verify_mode = ssl.CERT_REQUIRED
        made.verify_flags |= ssl.VERIFY_X509_STRICT
        made.load_verify_locations(tmp_path / "keys/ca.pem")
        made.load_cert_chain(tmp_path / "keys" / key)
        return made

    client = context(ssl.PROTOCOL_TLS_CLIENT, "client.pem")
    node = context(ssl.PROTOCOL_TLS_SERVER, "node.pem")
    ends = [
        client.wrap_bio(back, there, server_hostname="node.regraft"),
        node.wrap_bio(there, back, server_side=True),
    ]
    for end in ends * 3:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    assert all(end.getpeercert() for end in ends)
