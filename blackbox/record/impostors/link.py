"""Just enough of TLS 1.3 (RFC 8446, with the raw public keys of RFC 7250) to take a wallet's link, or to call a node.

Python's `ssl` has no raw keys. This protects nothing and checks nothing: it is only for an impostor on loopback.
"""

import asyncio
import hashlib
import hmac
import itertools
import os

from cryptography.hazmat.primitives.asymmetric import ec, ed25519, x25519
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from ...protocol.signatures import SecretKey
from ...protocol.wire import Decoder

ALERT, HANDSHAKE, DATA = 21, 22, 23
CLIENT_HELLO, SERVER_HELLO, EXTENSIONS, CERTIFICATE, REQUEST, VERIFY, FINISHED = 1, 2, 8, 11, 13, 15, 20
GROUPS, ALGORITHMS = b"\0\x0a", b"\0\x0d"
CERTIFICATE_TYPES, VERSIONS, KEY_SHARE = (b"\0\x13", b"\0\x14"), b"\0\x2b", b"\0\x33"
AES_128_GCM_SHA256, ED25519, RAW_KEY, X25519 = b"\x13\x01", b"\x08\x07", b"\2", b"\0\x1d"
CURVES = {b"\0\x17": ec.SECP256R1(), b"\0\x18": ec.SECP384R1()}
ALPN, LINK_VERSION = b"\0\x10", b"tallyline/2"
MOST_IN_A_RECORD = 16_000


def _vector(width: int, content: bytes) -> bytes:
    return len(content).to_bytes(width) + content


def _take(d: Decoder, width: int) -> bytes:
    return d.raw(int.from_bytes(d.raw(width)))


def _table(content: bytes) -> dict[bytes, bytes]:
    d, table = Decoder(content), {}
    while d.at < len(content):
        name = d.raw(2)
        table[name] = _take(d, 2)
    return table


def _expand(secret: bytes, label: bytes, context: bytes = b"", length: int = 32) -> bytes:
    info = length.to_bytes(2) + _vector(1, b"tls13 " + label) + _vector(1, context)
    return hmac.digest(secret, info + b"\1", "sha256")[:length]


def _next_secret(secret: bytes, material: bytes) -> bytes:
    return hmac.digest(_expand(secret, b"derived", hashlib.sha256().digest()), material, "sha256")


def _agree(shares: dict[bytes, bytes]) -> tuple[bytes, bytes]:
    """Our key share, and the shared secret."""
    if X25519 in shares:
        own = x25519.X25519PrivateKey.generate()
        shared = own.exchange(x25519.X25519PublicKey.from_public_bytes(shares[X25519]))
        return X25519 + _vector(2, own.public_key().public_bytes_raw()), shared
    group = next(group for group in shares if group in CURVES)
    own = ec.generate_private_key(CURVES[group])
    shared = own.exchange(ec.ECDH(), ec.EllipticCurvePublicKey.from_encoded_point(CURVES[group], shares[group]))
    return group + _vector(2, own.public_key().public_bytes(Encoding.X962, PublicFormat.UncompressedPoint)), shared


class _Direction:
    def __init__(self, secret: bytes):
        self.secret, self.cipher = secret, AESGCM(_expand(secret, b"key", length=16))
        iv = int.from_bytes(_expand(secret, b"iv", length=12))
        self.nonces = ((iv ^ number).to_bytes(12) for number in itertools.count())

    def record(self, kind: int, content: bytes) -> bytes:
        head = bytes([DATA, 3, 3]) + (len(content) + 17).to_bytes(2)
        return head + self.cipher.encrypt(next(self.nonces), content + bytes([kind]), head)


class Link:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        self._reader, self._writer = reader, writer
        self._transcript, self._unread = hashlib.sha256(), b""

    @staticmethod
    async def to(address: str, key: SecretKey | None = None) -> "Link":
        link = Link(*await asyncio.open_connection(*address.rsplit(":", 1)))
        await link.connect(key)
        return link

    def close(self) -> None:
        self._writer.close()

    async def accept(self, key: SecretKey) -> None:
        _, hello = await self._record()
        self._transcript.update(hello)
        d = Decoder(hello[38:])
        session, _suites, _compression, extensions = (_take(d, width) for width in (1, 2, 1, 2))
        share, shared = _agree(_table(_table(extensions)[KEY_SHARE][2:]))
        chosen = _vector(2, VERSIONS + _vector(2, b"\3\4") + KEY_SHARE + _vector(2, share))
        reply = b"\3\3" + os.urandom(32) + _vector(1, session) + AES_128_GCM_SHA256 + b"\0" + chosen
        self._writer.write(bytes([HANDSHAKE, 3, 3]) + _vector(2, self._message(SERVER_HELLO, reply)))
        secret = _next_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared)
        self._in, self._out = self._keys(secret, b"hs")
        raw_keys = b"".join(side + _vector(2, RAW_KEY) for side in CERTIFICATE_TYPES)
        agreed = _vector(2, raw_keys + ALPN + _vector(2, _vector(2, _vector(1, LINK_VERSION))))
        flight = self._message(EXTENSIONS, agreed) + self._credentials(key, b"server") + self._finished()
        self._writer.write(self._out.record(HANDSHAKE, flight))
        await self._decrypted()  # the client's Finished
        self._in, self._out = self._keys(_next_secret(secret, bytes(32)), b"ap")

    async def connect(self, key: SecretKey | None = None) -> None:
        """As a stranger, with or without a key of its own."""
        own = x25519.X25519PrivateKey.generate()
        offers = dict.fromkeys(CERTIFICATE_TYPES, _vector(1, RAW_KEY))
        offers |= {VERSIONS: _vector(1, b"\3\4"), GROUPS: _vector(2, X25519), ALGORITHMS: _vector(2, ED25519)}
        offers[ALPN] = _vector(2, _vector(1, LINK_VERSION))
        offers[KEY_SHARE] = _vector(2, X25519 + _vector(2, own.public_key().public_bytes_raw()))
        hello = b"\3\3" + os.urandom(32) + b"\0" + _vector(2, AES_128_GCM_SHA256) + b"\1\0"
        hello += _vector(2, b"".join(name + _vector(2, offer) for name, offer in offers.items()))
        self._writer.write(bytes([HANDSHAKE, 3, 3]) + _vector(2, self._message(CLIENT_HELLO, hello)))
        _, reply = await self._record()
        self._transcript.update(reply)
        shared = own.exchange(x25519.X25519PublicKey.from_public_bytes(_table(reply[44:])[KEY_SHARE][4:]))
        secret = _next_secret(hmac.digest(bytes(32), bytes(32), "sha256"), shared)
        self._out, self._in = self._keys(secret, b"hs")
        kinds = []
        while FINISHED not in kinds:
            head = await self._read(4)
            self._message(head[0], await self._read(int.from_bytes(head[1:])))
            kinds.append(head[0])
        later = self._keys(_next_secret(secret, bytes(32)), b"ap")
        flight = self._credentials(key, b"client") if REQUEST in kinds else b""
        self._writer.write(self._out.record(HANDSHAKE, flight + self._finished()))
        self._out, self._in = later

    def _credentials(self, key: SecretKey | None, side: bytes) -> bytes:
        if not key:
            return self._message(CERTIFICATE, bytes(4))
        signer = ed25519.Ed25519PrivateKey.from_private_bytes(key.seed)
        public = signer.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        flight = self._message(CERTIFICATE, b"\0" + _vector(3, _vector(3, public) + b"\0\0"))
        signature = signer.sign(b" " * 64 + b"TLS 1.3, %s CertificateVerify\0" % side + self._transcript.digest())
        return flight + self._message(VERIFY, ED25519 + _vector(2, signature))

    def _finished(self) -> bytes:
        finished = hmac.digest(_expand(self._out.secret, b"finished"), self._transcript.digest(), "sha256")
        return self._message(FINISHED, finished)

    def _message(self, kind: int, content: bytes) -> bytes:
        message = bytes([kind]) + _vector(3, content)
        self._transcript.update(message)
        return message

    def _keys(self, secret: bytes, stage: bytes) -> list[_Direction]:
        """The client's, and the server's."""
        labels = (b"%s %s traffic" % (side, stage) for side in (b"c", b"s"))
        return [_Direction(_expand(secret, label, self._transcript.digest())) for label in labels]

    async def _record(self) -> tuple[bytes, bytes]:
        head = await self._reader.readexactly(5)
        return head, await self._reader.readexactly(int.from_bytes(head[3:]))

    async def _decrypted(self) -> bytes:
        while (record := await self._record())[0][0] != DATA:
            pass
        content = self._in.cipher.decrypt(next(self._in.nonces), record[1], record[0]).rstrip(b"\0")
        if content[-1] == ALERT:
            raise EOFError
        return content[:-1]

    async def _read(self, length: int) -> bytes:
        while len(self._unread) < length:
            self._unread += await self._decrypted()
        content, self._unread = self._unread[:length], self._unread[length:]
        return content

    async def receive(self) -> bytes:
        return (await self.receive_any())[1]

    async def receive_any(self) -> tuple[bool, bytes]:
        """Whether the next frame is a farewell, and its content."""
        farewell, length = divmod(int.from_bytes(await self._read(4)), 2**31)
        return bool(farewell), await self._read(length)

    def send(self, message: bytes) -> None:
        self.send_raw(_vector(4, message))

    def send_raw(self, frame: bytes) -> None:
        for start in range(0, len(frame), MOST_IN_A_RECORD):
            self._writer.write(self._out.record(DATA, frame[start : start + MOST_IN_A_RECORD]))
