"""Addresses for nodes that are to be out of reach."""

import socket

_HELD: list[socket.socket] = []


def nowhere(number: int = 0) -> str:
    """An address that refuses every connection, because this process holds its port and does not listen."""
    while len(_HELD) <= number:
        held = socket.socket()
        held.bind(("127.0.0.1", 0))
        _HELD.append(held)
    return f"127.0.0.1:{_HELD[number].getsockname()[1]}"
