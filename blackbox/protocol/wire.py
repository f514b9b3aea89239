"""The encoding (protocol.md, section 1)."""

from collections.abc import Callable, Iterator


class Refused(Exception):
    """Bytes that are not what they claim to be."""


def require(condition, error: str) -> None:
    if not condition:
        raise Refused(error)


def integer(value: int) -> bytes:
    out = bytearray()
    while value >= 0x80:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(out) + bytes([value])


def sized(content: bytes) -> bytes:
    return integer(len(content)) + content


def listed(items: list[bytes]) -> bytes:
    return integer(len(items)) + b"".join(items)


def optional(content: bytes | None) -> bytes:
    return b"\0" if content is None else b"\1" + content


class Decoder:
    def __init__(self, content: bytes):
        self._content, self.at = content, 0

    def raw(self, length: int) -> bytes:
        self.at += length
        require(self.at <= len(self._content), "malformed")
        return self._content[self.at - length : self.at]

    def integer(self, bits: int = 64) -> int:
        value = shift = 0
        while (byte := self.raw(1)[0]) & 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        value |= byte << shift
        require(value >> bits == 0 and (byte or not shift), "malformed")
        return value

    def sized(self, most: int) -> bytes:
        content = self.raw(self.integer())
        require(len(content) <= most, "malformed")
        return content

    def list(self, item: Callable) -> list:
        return [item(self) for _ in range(self.integer())]

    def with_bytes(self, item: Callable) -> tuple:
        """The next item, and the bytes that it took."""
        start = self.at
        return item(self), self._content[start : self.at]

    def optional(self, item: Callable):
        return item(self) if self.integer(1) else None


def decode(content: bytes, item: Callable):
    decoder = Decoder(content)
    value = item(decoder)
    require(decoder.at == len(content), "malformed")
    return value


def frames(content: bytes) -> Iterator[bytes]:
    decoder = Decoder(content)
    while decoder.at < len(content):
        yield decoder.raw(int.from_bytes(decoder.raw(4), "big"))
