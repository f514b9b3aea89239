"""Validators and banks change their keys. The other checks hold the logs, books and receipts across those changes."""

from collections.abc import Iterator

from ..protocol.proof import Endorsement
from .history import History
from .registry import STUCK, check


@check("D59 D61", STUCK)
def every_key_is_replaced_and_its_successor_used(h: History) -> Iterator[str]:
    if not h.has("founders"):
        return
    signers = {vote.signer for receipt in h.proofs(Endorsement) for vote in receipt.votes.values()}
    for validator in range(h.quorum.n):
        newest = max((it for it in h.network.later_keys if it % 65_536 == validator), default=None)
        if not {validator, newest} <= signers:
            yield f"receipts lack the first or the newest key of validator {validator}"
        if newest not in h.network.retirements:
            yield f"validator {validator} has not retired its old key"
    renewed = {payment.payer.bank for payment in h.confirmed.values() if payment.allowance.term}
    yield from (f"no new key of bank {bank} funded a payment" for bank in set(range(h.network.founders)) - renewed)


@check("D59 D60")
def no_yes_is_by_a_key_that_was_retired_for_it(h: History) -> Iterator[str]:
    """A retirement that is dated too early could spoil a receipt that has been given out."""
    for receipt in h.proofs(Endorsement):
        for validator, vote in receipt.votes.items():
            if h.network.is_retired(vote.signer, receipt.payment.issued_at):
                yield f"a retired key of validator {validator} voted for {receipt.payment.id}"


@check("D59 D61", STUCK)
def the_founding_file_is_enough_to_pay_and_to_verify(h: History) -> Iterator[str]:
    """A `pay` that has run out of time is repeated, and left to the checks of time."""
    last = {(str(it["arguments"]), it.get("receipt")): it for it in h.commands("founding file")}
    yield from (f"{it['arguments']} ends with {it['code']}: {it['error']}" for it in last.values() if it["code"])
    receipts = [h.verified(receipt) for _, receipt in last if receipt]
    oldest = {min(vote.signer >> 16 for vote in receipt.votes.values()) for receipt in receipts if receipt}
    if h.has("founders") and not oldest > {0}:
        yield "`verify` was not given receipts from before and after the changes"
