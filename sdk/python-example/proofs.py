"""Sections 5, 6 and 8 of docs/protocol.md: votes, and the receipts, proofs of death and releases made of them."""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple, Self

from formats import Account, Invalid, Network, Payment, Reader, digest, enc, holds, require

Range = tuple[int, int]


class Confirmed(NamedTuple):
    payment: Payment
    file: bytes


class Dead(NamedTuple):
    payment: Payment
    file: bytes


class Released(NamedTuple):
    payer: Account
    points: list[Range]


def root_of(leaves: list[bytes]) -> bytes:
    level = leaves
    while len(level) > 1:
        pairs = [level[i : i + 2] for i in range(0, len(level), 2)]
        level = [digest("tl/node", *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return digest("tl/root", len(leaves), level[0])


class Path(NamedTuple):
    position: int
    width: int
    siblings: list[bytes]

    @classmethod
    def read(cls, r: Reader) -> Self:
        return cls(r.uint(16), r.uint(16), r.many(lambda r: r.take(32)))

    def follow(self, hashed: bytes) -> bytes:
        position, width, siblings = self.position, self.width, self.siblings[::-1]
        require(position < width, "bad_path")
        while width > 1:
            if position % 2 or position + 1 < width:
                require(siblings, "bad_path")
                pair = (siblings.pop(), hashed) if position % 2 else (hashed, siblings.pop())
                hashed = digest("tl/node", *pair)
            position, width = position // 2, (width + 1) // 2
        require(not siblings, "bad_path")
        return digest("tl/root", self.width, hashed)


def read_positions(r: Reader) -> int:
    bitmap = r.take(r.uint())
    require(len(bitmap) <= 128 and not bitmap.endswith(b"\0"), "malformed")
    return int.from_bytes(bitmap, "little")


class Ballot(NamedTuple):
    round: int
    exclusions: int
    noes: int
    encoded: bytes

    @classmethod
    def read(cls, r: Reader) -> Self:
        start = r.at
        if not r.data.startswith(b"\1\0", start):
            return cls(0, read_positions(r), 0, r.data[start : r.at])
        r.take(2)
        number, exclusions, noes = r.uint(32), read_positions(r), read_positions(r)
        dated = [position for position, _ in r.many(lambda r: (r.uint(16), r.uint()))]
        require((number or noes) and not noes & ~exclusions and len(dated) <= (128 if number else 0), "malformed")
        require(all(a < b for a, b in pairwise([*dated, 1024])), "malformed")
        return cls(number, exclusions, noes, r.data[start : r.at])


class Vote(NamedTuple):
    signer: int
    sequence: int
    timestamp: int
    ballot: Ballot
    label: str
    # Turns the stamp's leaf into what is signed after the timestamp: the leaf itself, or the rest of a seal's header.
    rest: Callable[[bytes], bytes]
    signature: bytes

    @classmethod
    def read(cls, r: Reader) -> Self:
        start, kind = (r.uint(32), r.uint(), r.uint(), Ballot.read(r)), r.uint()
        require(kind <= 2, "malformed")
        if kind != 1:
            return cls(*start, "tl/no" if kind else "tl/vote", lambda leaf: leaf, r.take(64))
        previous, gap, path = r.take(32), read_gap(r), Path.read(r)
        return cls(*start, "tl/seal", lambda leaf: previous + path.follow(leaf) + gap, r.take(64))

    @property
    def validator(self) -> int:
        return self.signer % 65_536

    def is_retired(self, network: Network, date: int) -> bool:
        later = (term for term in network.validators[self.validator] if term > self.signer >> 16)
        return any(network.retirements.get((self.validator, term), date + 1) <= date for term in later)

    def check(self, network: Network, bundle: bytes) -> None:
        keys, term = network.validators[self.validator], self.signer >> 16
        require(term in keys, "unknown_term")
        require(self.label != "tl/no" or self.ballot.round == 0, "wrong_round")
        rest = self.rest(digest("tl/leaf/stamp", bundle, self.ballot.encoded))
        signer = self.validator if self.label == "tl/seal" else self.signer
        hashed = digest(self.label, network.id, signer, self.sequence, self.timestamp, rest)
        require(holds(self.signature, keys[term], self.label, hashed), "bad_signature")


def read_gap(r: Reader) -> bytes:
    return enc(1, r.uint(), r.uint()) if r.uint(1) else enc(0)


class Part(NamedTuple):
    signature_hash: bytes
    path: Path
    votes: list[Vote]

    @classmethod
    def read(cls, r: Reader) -> Self:
        return cls(r.take(64), Path.read(r), r.many(Vote.read))


def check_parts(network: Network, payment: Payment, parts: list[Part], yes: bool) -> list[Vote]:
    """Returns the votes, which are all yeses or all noes, of one round, from different validators."""
    payment.check(network)
    votes: dict[int, Vote] = {}
    for part in parts:
        require(part.votes, "no_votes")
        bundle = part.path.follow(digest("tl/leaf/pay", payment.id(network), part.signature_hash))
        for vote in part.votes:
            require(vote.validator < len(network.validators), "unknown_validator")
            require(vote.validator not in votes, "repeated_validator")
            if yes:
                require(vote.label != "tl/no" and not vote.ballot.exclusions >> part.path.position & 1, "excluded")
            else:
                require(vote.ballot.noes >> part.path.position & 1, "not_a_no")
            require(vote.ballot.round == parts[0].votes[0].ballot.round, "wrong_round")
            vote.check(network, bundle)
            votes[vote.validator] = vote
    return list(votes.values())


class Endorsement(NamedTuple):
    payment: Payment
    parts: list[Part]

    @classmethod
    def read(cls, r: Reader) -> Self:
        return cls(Payment.read(r), r.many(Part.read))

    @classmethod
    def unpack(cls, r: Reader) -> Self:
        payment, earliest, leaves = Payment.read(r), r.uint(), r.many(lambda r: r.take(32))
        used: set[int] = set()

        def vote(r: Reader) -> Vote:
            start = r.uint(32), r.uint(), earliest + r.uint(), Ballot.read(r)
            previous, gap, before, after = r.take(32), read_gap(r), r.many(Reader.uint), r.many(Reader.uint)
            require(start[2] < 2**64 and len(before + after) < 1024, "bad_packing")
            used.update(before, after)

            def rest(leaf: bytes) -> bytes:
                return previous + root_of([*(leaves[i] for i in before), leaf, *(leaves[i] for i in after)]) + gap

            return Vote(*start, "tl/seal", rest, r.take(64))

        parts = r.many(lambda r: Part(r.take(64), Path.read(r), r.many(vote)))
        require(leaves == sorted(set(leaves)) and used == set(range(len(leaves))), "bad_packing")
        return cls(payment, parts)

    def check(self, network: Network) -> list[Vote]:
        return check_parts(network, self.payment, self.parts, yes=True)


class Against(NamedTuple):
    """The votes against a payment, in a proof of death or in void votes."""

    rivals: list[Endorsement]
    noes: list[Part]

    @classmethod
    def read(cls, r: Reader) -> Self:
        return cls(r.many(Endorsement.read), r.many(Part.read))

    def check(self, network: Network, payment: Payment) -> None:
        parts = self.noes + [part for rival in self.rivals for part in rival.parts]
        require(sum(len(part.votes) for part in parts) <= len(network.validators), "too_many_votes")
        votes = check_parts(network, payment, self.noes, yes=False)
        for rival in self.rivals:
            require(rival.parts, "no_votes")
            votes += rival.check(network)
            require(payment.is_rival_of(rival.payment), "not_a_rival")
        require(len({vote.ballot.round for vote in votes}) <= 1, "wrong_round")
        require(len({vote.validator for vote in votes}) >= network.quorum, "too_few_votes")


def merged(ranges: list[Range]) -> list[Range]:
    out: list[Range] = []
    for start, end in sorted(ranges):
        if out and start <= out[-1][1]:
            out[-1] = out[-1][0], max(end, out[-1][1])
        else:
            out.append((start, end))
    return out


def check_release(network: Network, voids: list[tuple[Endorsement, Against]]) -> Released:
    require(voids, "no_votes")
    require(len(voids) <= max(256, len(network.validators)), "too_many_votes")
    payer, voters = voids[0][0].payment.payer, []
    for endorsement, against in voids:
        require(endorsement.parts, "no_votes")
        payment, votes = endorsement.payment, endorsement.check(network)
        require(votes[0].ballot.round == 0, "wrong_round")
        if not payment.is_cancel or against.rivals or against.noes:
            against.check(network, payment)
        require(payment.payer == payer, "not_a_rival")
        voters += [(payment, vote.validator) for vote in votes]
    pieces = pairwise(sorted({edge for payment, _ in voters for edge in (payment.offset, payment.end)}))
    points = [(a, b) for a, b in pieces if len({who for p, who in voters if p.offset <= a < p.end}) >= network.quorum]
    require(points, "nothing_to_release")
    return Released(payer, merged(points))


def verify(network: Network, file: bytes) -> Confirmed | Dead | Released:
    """Says what a proof file proves. It reads no evidence, and no payment of format 1."""
    require(file.startswith(b"TLY1"), "not_a_proof")
    r = Reader(file[4:])
    require(r.take(32) == network.id, "wrong_network")
    match kind := r.uint():
        case 0 | 4:
            receipt = r.whole(Endorsement.unpack if kind else Endorsement.read)
            require(not kind or sum(len(p.votes) for p in receipt.parts) <= len(network.validators), "bad_packing")
            votes = receipt.check(network)
            retired = sum(vote.is_retired(network, receipt.payment.issued_at) for vote in votes)
            require(retired <= network.liars, "retired_keys")
            require(len(votes) >= network.quorum, "too_few_votes")
            return Confirmed(receipt.payment, file)
        case 1:
            payment = Payment.read(r)
            r.whole(Against.read).check(network, payment)
            return Dead(payment, file)
        case 5:
            return check_release(network, r.whole(lambda r: r.many(lambda r: (Endorsement.read(r), Against.read(r)))))
    raise Invalid({2: "evidence", 3: "old_format"}.get(kind, "malformed"))
